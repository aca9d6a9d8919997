"""Small fleets for the detector's tests, and a sweep whose fleet can change."""

from vantra.detection.evidence import decode_evidence, store_evidence
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.topology import Topology
from vantra.planning.rounds.planner import RoundPlanner
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.plant import Plant
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario

MODEL = ChannelModel(sigma=1.0, offset=100.0, own_gain=300.0)
CHANNELS = (Channel("load"),)


def build_coupling(pair, gain, parameter="x", channel="load", shape="linear", **fields):
    """`pair` has the one-letter ids of the sender and the receiver."""
    return Coupling(pair[0], parameter, "shared", pair[1], channel, shape, gain, **fields)


def build_scenario(
    loop_ids, couplings, parameters="x", channels=CHANNELS, model=MODEL, settings=None, **plant
):
    ranges = dict.fromkeys(parameters, Parameter(-1.0, 0.0, 1.0))
    loops = tuple(Loop(loop_id, ("shared",), channels, ranges) for loop_id in loop_ids)
    models = {loop_id: {channel.id: model for channel in channels} for loop_id in loop_ids}
    fleet = Fleet((Resource("shared"),), loops, settings or Settings())
    return Scenario(fleet, PlantModel(models, tuple(couplings), **plant))


def skip_washouts(state):
    """Return `state` with pairs that their first looks can clear."""
    evidence = decode_evidence(state)
    for pair in evidence.pairs:
        pair.is_washed_out = True
    return store_evidence(state, evidence)


class StrictSweep(IdealSweep):
    """Fails on a withdrawn clearance, which `run_rounds` omits although readers have seen it."""

    def run_rounds(self, *arguments, **options):
        verdicts = super().run_rounds(*arguments, **options)
        withdrawn = [x for state in self.states.values() for x in state.verdicts if x.is_withdrawn]
        assert not withdrawn, f"the sweep withdrew clearances: {withdrawn}"
        return verdicts


class ChangingSweep(StrictSweep):
    def change_scenario(self, scenario, changed_loops):
        """Open the pairs of `changed_loops` again, as the driver does for a new fleet version."""
        self.topology, self.plant = Topology(scenario.fleet), Plant(scenario, self._round_id)
        self._planner = RoundPlanner(self.topology)
        for receiver in self.states.keys() - self.topology.loops.keys():
            del self.states[receiver], self._demands[receiver]
            self._hold_ends.pop(receiver, None)
        for receiver in self.topology.loops:
            self.reopen_pairs(receiver, None if receiver in changed_loops else changed_loops)

    def start_retest(self, receiver, senders):
        self._sweep_id += 1
        self.reopen_pairs(receiver, senders)

    def reopen_pairs(self, receiver, senders):
        state = open_pairs(self.topology, receiver, self.states.get(receiver), self._sweep_id, senders)
        self.states[receiver], self._demands[receiver] = state, summarize_demand(self.topology, state)

    def get_pair(self, sender, receiver):
        return next(x for x in decode_evidence(self.states[receiver]).pairs if x.sender == sender)

    def run_until(self, is_reached):
        """Return whether `is_reached()` became true before the sweep ended."""
        while not is_reached() and (plan := self.plan_round()):
            self.analyze_holds(self.execute_round(plan))
        return bool(is_reached())
