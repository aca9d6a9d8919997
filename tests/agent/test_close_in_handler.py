"""A signal handler may call `Agent.close()` wherever it interrupts another call of the agent."""

import subprocess
import sys

import msgspec

from tests.agent.harness import LOOP, SETTINGS
from vantra.agent.file_storage import FileMarkerStorage
from vantra.agent.marker import Marker

PROGRAM = """
import contextlib, faulthandler, itertools, pathlib, shutil, socket, sys
import vantra

def run_call(agent):
    agent.record_parameters({"setpoint": 1.0})
    with contextlib.suppress(RuntimeError), agent.trial():
        pass

def close_at_line(frame, event, argument):
    if event == "line" and next(line_counter) == line_index:
        closed_indexes.append(line_index)
        agent.close()
    return close_at_line

closed_indexes = []
with socket.socket() as unused_socket:
    unused_socket.bind(("127.0.0.1", 0))
    endpoint = f"http://127.0.0.1:{unused_socket.getsockname()[1]}"
    for line_index in itertools.count():
        faulthandler.dump_traceback_later(60, exit=True)
        directory = shutil.copytree(sys.argv[1], pathlib.Path(sys.argv[1]).with_name(str(line_index)))
        options = {"credential": "x", "state_directory": directory}
        with vantra.Agent(sys.argv[2], endpoint, apply=len, read=dict, **options) as agent:
            line_counter = itertools.count()
            sys.settrace(close_at_line)
            run_call(agent)
            sys.settrace(None)
        if line_index not in closed_indexes:
            break
print(len(closed_indexes))
"""


def test_close_returns_at_every_line_of_a_call(tmp_path):
    (directory := tmp_path / "state").mkdir()
    FileMarkerStorage(LOOP.id, directory).marker_path.write_bytes(
        msgspec.json.encode(Marker(LOOP, SETTINGS, ()))
    )
    command = [sys.executable, "-c", PROGRAM, directory, LOOP.id]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert int(result.stdout) > 30
