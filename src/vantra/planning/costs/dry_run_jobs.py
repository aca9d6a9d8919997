"""The inputs of a dry run on the plant that the map describes. `simulation.map_dry_run` executes them."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from vantra.diagnosis.cases import Case
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology
from vantra.planning.costs.timeline import StartConditions
from vantra.protocol.verdicts import ReceiverState


class DryRunJob(NamedTuple):
    """A retest of `senders`, or else a diagnosis of `cases`."""

    fleet: Fleet  # The receivers and all of their senders.
    omitted_loop_count: int
    states: Mapping[str, ReceiverState]  # Of those receivers that have one.
    conditions: StartConditions
    sweep_id: int
    senders: Mapping[str, Sequence[str]]  # By receiver.
    cases: Sequence[Case] = ()

    def build_topology(self) -> Topology:
        return Topology(self.fleet, omitted_loop_count=self.omitted_loop_count)
