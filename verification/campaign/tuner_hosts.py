"""The tuner processes of the load, and copies of them that share no state."""

import itertools
from typing import Any

import msgspec
import psutil

from verification.campaign.deployment import TUNER_PROCESS_COUNT, Deployment


class TunerHost:
    def __init__(self, deployment: Deployment, name: str) -> None:
        self.name = name
        self.process: psutil.Process = deployment.get_process(name)
        self.settings_path = deployment.directory / f"load/settings/{name}.msgpack"
        self.settings: dict[str, Any] = msgspec.msgpack.decode(self.settings_path.read_bytes())
        self.loops: list[str] = [tuner["loop"]["id"] for tuner in self.settings["tuners"]]


class TunerHosts:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._names = [f"tuners-0-{index}" for index in range(TUNER_PROCESS_COUNT)]
        self._copy_indexes = itertools.count()

    def get_host(self, index: int) -> TunerHost:
        return TunerHost(self._deployment, self._names[index % TUNER_PROCESS_COUNT])

    def prepare_copy(self, host: TunerHost) -> tuple[str, list[str]]:
        """Return the name and the command of a process with the loops of `host` and no state."""
        name, directory = f"tuners-copy-{next(self._copy_indexes)}", self._deployment.directory / "load"
        settings = host.settings | {
            "seed": host.settings["seed"] + 1,
            "state_directory": str(directory / f"{name}-markers"),
            "message_log": str(directory / f"{name}.messages.jsonl"),
        }
        path = host.settings_path.with_stem(name)
        path.write_bytes(msgspec.msgpack.encode(settings))
        return name, [*host.process.cmdline()[:-1], str(path)]

    def replace_host(self, host: TunerHost, name: str) -> None:
        """Make the process `name` the target of later faults on the loops of `host`."""
        self._names[self._names.index(host.name)] = name
