"""The checked fields of a scenario, with the defaults of docs/fleet.md."""

import dataclasses
from collections import defaultdict
from functools import cached_property
from pathlib import Path

import msgspec

from verification.records import Pair


class Settings(msgspec.Struct):
    trial_seconds: float = 15
    lease_seconds: float = 90
    false_alarm_rate: float = 0.001
    max_hold_seconds: float = 1800
    min_rest_seconds: float = 900
    max_concurrent_pushes: int | None = None
    exclusion_groups: list[list[str]] = []


class Parameter(msgspec.Struct):
    low: float
    high: float
    max_slew_rate: float | None = None


class Channel(msgspec.Struct):
    id: str
    resources: list[str] | None = None


class Loop(msgspec.Struct):
    id: str
    resources: list[str]
    parameters: dict[str, Parameter] = {}
    channels: list[Channel] = []
    trial_seconds: float | None = None
    max_hold_seconds: float | None = None
    min_dwell_seconds: float = 0
    max_pushes_per_day: int | None = None
    fenced_actuator: bool = False

    @property
    def channel_resources(self) -> dict[str, list[str]]:
        return {x.id: self.resources if x.resources is None else x.resources for x in self.channels}

    @property
    def ramp_seconds(self) -> float:
        parameters = self.parameters.values()
        return max(((x.high - x.low) / x.max_slew_rate for x in parameters if x.max_slew_rate), default=0)


class _Fleet(msgspec.Struct):
    loops: list[Loop]
    settings: Settings = msgspec.field(default_factory=Settings)


class _Coupling(msgspec.Struct):
    sender: str
    receiver: str


class _Plant(msgspec.Struct):
    couplings: list[_Coupling] = []
    readback_loops: tuple[str, ...] = ()


@dataclasses.dataclass
class Scenario:
    settings: Settings
    loops: dict[str, Loop]
    coupled_pairs: set[Pair]
    readback_loops: tuple[str, ...] = ()

    def get_trial_seconds(self, loop_id: str) -> float:
        return self.loops[loop_id].trial_seconds or self.settings.trial_seconds

    @cached_property
    def candidate_pairs(self) -> set[Pair]:
        senders = defaultdict(list)
        for loop in self.loops.values():
            for resource in loop.resources if loop.parameters else ():
                senders[resource].append(loop.id)
        return {
            (sender, loop.id)
            for loop in self.loops.values()
            for resource in set().union(*loop.channel_resources.values())
            for sender in senders[resource]
            if sender != loop.id
        }


def load_scenario(directory: Path) -> Scenario:
    fleet = msgspec.json.decode((directory / "fleet.json").read_bytes(), type=_Fleet)
    plant = msgspec.json.decode((directory / "plant.json").read_bytes(), type=_Plant)
    return Scenario(
        fleet.settings,
        {loop.id: loop for loop in fleet.loops},
        {(coupling.sender, coupling.receiver) for coupling in plant.couplings},
        plant.readback_loops,
    )
