"""A scenario's fleet changes: the generator, the plant, the operator, the scorer and a whole run."""

import asyncio
import dataclasses
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.live.scenarios import GAIN, build_changing_scenario
from vantra.fleet.difference import compute_difference
from vantra.protocol.views import FleetUpdate
from vantra.simulation.change_operator import ChangeOperator
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.plant import Plant
from vantra.simulation.run_record import ActuationRow, ChangeRow, FaultRow, RunRecord
from vantra.simulation.scenario import FaultModel, FleetChange, ScenarioError, load_scenario, save_scenario
from vantra.simulation.scoring import score_run
from vantra.simulation.virtual.event_loop import VirtualEventLoop
from vantra.simulation.virtual.runner import run_simulation

CHANGES = (
    FleetChange(100, "edit", "receiver"),
    FleetChange(200, "add", "visitor"),
    FleetChange(500, "remove", "visitor"),
)


def replace_plant(scenario, **fields):
    return dataclasses.replace(scenario, plant=replace(scenario.plant, **fields))


def test_generated_changes_are_valid_and_have_the_requested_rates(tmp_path):
    options = GeneratorOptions(40, 1, churn_fraction=0.05, reactive_fraction=0.2, unavailable_fraction=0.1)
    scenario = generate_scenario(options)
    save_scenario(scenario, tmp_path)
    assert load_scenario(tmp_path) == scenario
    counts = Counter(change.kind for change in scenario.plant.changes)
    assert counts["add"] == counts["remove"] == pytest.approx(0.05 * 40 * 168, rel=0.15)
    assert counts["edit"] == pytest.approx(2 * 0.05 * 40 * 168, rel=0.15)
    frozen = generate_scenario(dataclasses.replace(options, churn_fraction=0))
    assert scenario.build_initial_fleet() == frozen.fleet
    assert scenario.remove_changes().plant.couplings == frozen.plant.couplings


def test_a_burst_replaces_its_loops_within_a_minute():
    changes = generate_scenario(GeneratorOptions(40, 1, burst_loop_count=20)).plant.changes
    assert len(changes) == 28 * 2 * 20
    assert Counter(change.kind for change in changes[:40]) == {"add": 20, "remove": 20}
    assert changes[39].time - changes[0].time <= 60


def test_a_short_lived_loop_leaves_after_its_lifetime():
    changes = generate_scenario(GeneratorOptions(10, 1, short_lived_per_hour=1)).plant.changes
    starts = {change.loop: change.time for change in changes if change.kind == "add"}
    lifetimes = [change.time - starts[change.loop] for change in changes if change.kind == "remove"]
    assert len(starts) > 100
    assert lifetimes == pytest.approx([300] * len(starts))


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (FleetChange(600, "edit", "other"), "must be a loop of the fleet"),
        (FleetChange(600, "edit", "visitor"), "must be in the fleet at time 600"),
        (FleetChange(600, "add", "visitor"), "must be added only once"),
        (FleetChange(400, "edit", "sender"), "must not precede the previous change"),
    ],
)
def test_an_impossible_change_is_refused(tmp_path, change, message):
    save_scenario(build_changing_scenario((*CHANGES, change)), tmp_path)
    with pytest.raises(ScenarioError, match=rf"changes\[3\].*{message}"):
        load_scenario(tmp_path)


def test_a_loop_affects_the_plant_only_while_it_is_present():
    rows = []
    plant = Plant(build_changing_scenario(CHANGES), 0, on_actuation=rows.append)
    plant.write_parameters("sender", {"cap": 1}, 0)

    def read_effect(time):
        plant.write_parameters("visitor", {"cap": 2}, time)
        return plant.read_channels("receiver", time + 1)["draw"] - 10

    assert read_effect(100) == pytest.approx(0, abs=0.05)
    plant.add_loop("visitor", 200)
    assert read_effect(300) == pytest.approx(GAIN, abs=0.05)
    plant.remove_loop("visitor", 500)
    assert read_effect(600) == pytest.approx(0, abs=0.05)
    assert [(x.time, x.mode) for x in rows if x.loop == "visitor"] == [(200, "optimize"), (500, "absent")]


class ScriptedService:
    """Puts each saved fleet in force after `delay_seconds`. Also implements `Tuners`."""

    def __init__(self, fleet, event_loop, delay_seconds, lost_version=None, unknown_version=None):
        self.fleets, self.tuner_times = [(-delay_seconds, fleet)], []
        self.event_loop, self.delay_seconds = event_loop, delay_seconds
        self.lost_version, self.unknown_version = lost_version, unknown_version

    async def edit_fleet(self, edit):
        old = self.fleets[-1][1]
        loops = {x.id: x for x in old.loops if x.id not in edit.removed_loops} | {x.id: x for x in edit.loops}
        fleet = replace(old, loops=tuple(loops.values()))
        if not (difference := compute_difference(old, fleet)).is_empty:
            self.fleets.append(
                (self.event_loop.now, old if len(self.fleets) + 1 == self.lost_version else fleet)
            )
            if len(self.fleets) == self.unknown_version:
                return await self.edit_fleet(edit)
        return FleetUpdate(len(self.fleets), difference, is_pending=self.delay_seconds > 0)

    async def fetch_loops(self, loop_ids):
        fleet = [x for time, x in self.fleets if time <= self.event_loop.now - self.delay_seconds][-1]
        return [loop for loop in fleet.loops if loop.id in loop_ids]

    async def release_quarantines(self, loop_ids):
        return ()

    async def start_tuner(self, loop_id):
        self.tuner_times.append(self.event_loop.now)

    end_tuner = start_tuner


def run_operator(changes=CHANGES, **options):
    scenario, event_loop = (
        build_changing_scenario((*changes, FleetChange(1e4, "edit", "sender"))),
        VirtualEventLoop(),
    )
    service = ScriptedService(scenario.build_initial_fleet(), event_loop, **options)
    operator = ChangeOperator(scenario, service, service, event_loop)

    async def run_for_an_hour():
        task = asyncio.create_task(operator.run())
        await asyncio.sleep(3600)
        await operator.stop()
        await task

    event_loop.run_main(run_for_an_hour())
    return [row.delay_seconds for row in operator.rows], service


@pytest.mark.parametrize("unknown_version", [None, 3])
def test_the_operator_measures_when_each_change_is_in_force(unknown_version):
    delays, service = run_operator(delay_seconds=50, unknown_version=unknown_version)
    assert delays == pytest.approx([50] * 3, rel=0.1)
    assert service.tuner_times == [200, 500]
    assert [len(fleet.loops) for _, fleet in service.fleets] == [2, 2, 3, 2]


def test_a_change_that_the_service_acknowledges_and_forgets_is_lost():
    assert run_operator(delay_seconds=0, lost_version=2)[0] == [None, 0, 0]
    assert run_operator(delay_seconds=0, lost_version=4)[0] == [0, 0, None]


def test_a_later_change_of_the_same_loop_does_not_hide_a_lost_one():
    changes = [FleetChange(time, "edit", "sender") for time in (100, 200)]
    assert run_operator(changes, delay_seconds=0, lost_version=2)[0] == [None, 0]


def test_a_change_that_stays_pending_is_lost():
    assert run_operator(delay_seconds=1e6)[0][0] is None


@pytest.mark.parametrize(
    ("removal_time", "faults", "row_count", "expected_count"),
    [
        (610, [], 3, 0),
        (630, [], 3, 1),
        (900, [FaultRow(590, 790, "pause", "visitor")], 3, 0),
        (610, [], 2, 1),
    ],
)
def test_the_score_counts_changes_that_the_run_skipped(removal_time, faults, row_count, expected_count):
    actuations = [
        ActuationRow(200, "visitor", "optimize"),
        ActuationRow(removal_time, "visitor", "absent"),
        ActuationRow(2000, "sender", "optimize"),
    ]
    changes = [ChangeRow(x.time, x.kind, x.loop, x.time, x.time + 5) for x in CHANGES[-row_count:]]
    score = score_run(build_changing_scenario(CHANGES), RunRecord([], actuations, faults, changes))
    assert score.skipped_fleet_changes == expected_count
    assert (score.candidate_pairs, score.loops_left_held, score.median_change_seconds) == (2, 0, 5)


@pytest.mark.parametrize("faults", [(), (FaultModel("crash", "coordinator", 300, 100),)])
def test_a_simulation_applies_every_change_and_a_later_one_continues_from_it(faults):
    scenario = replace_plant(build_changing_scenario(CHANGES), faults=faults)
    previous = None
    for _ in range(2):
        result = run_simulation(scenario, 1, previous=previous)
        score, previous = score_run(scenario, result.build_record()), result.snapshot
        assert (score.violations, score.applied_fleet_changes) == ([], 3)
        assert ("sender", "receiver") in {(x.sender, x.receiver) for x in result.verdicts if x.coupled}
