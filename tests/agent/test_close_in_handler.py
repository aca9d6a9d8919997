"""A signal handler may call `Agent.close()` wherever it interrupts another call of the agent."""

import subprocess
import sys

import pytest

PROGRAM = """
import contextlib, itertools, socket, sys, tempfile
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
        options = {"credential": "x", "state_directory": tempfile.mkdtemp(dir=sys.argv[1])}
        with vantra.Agent("a", endpoint, apply=len, read=dict, **options) as agent:
            line_counter = itertools.count()
            sys.settrace(close_at_line)
            run_call(agent)
            sys.settrace(None)
        if line_index not in closed_indexes:
            break
print(len(closed_indexes))
"""


@pytest.mark.xfail(strict=True, reason="close_in_signal_handler_deadlocks")
def test_close_returns_at_every_line_of_a_call(tmp_path):
    command = [sys.executable, "-c", PROGRAM, tmp_path]
    assert int(subprocess.run(command, capture_output=True, check=True, timeout=120).stdout) > 30
