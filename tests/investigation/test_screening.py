"""A sweep is followed by screens, which find interference that no pair explains."""

import asyncio
import itertools
import random

import pytest

from tests.investigation.harness import RECEIVER, Incident, build_loop, build_loops
from vantra.coordinator.investigations import screening
from vantra.fleet.model import Fleet, Resource, Settings
from vantra.fleet.topology import Topology
from vantra.investigation.noise_levels import list_noisy_channels
from vantra.protocol.investigations import Outcome
from vantra.protocol.sweeps import PairScope, SweepState
from vantra.protocol.verdicts import ChannelNoise, UndecidedReason
from vantra.store.pair_codes import decode_pair_code
from vantra.store.screening import has_pending_screens

DEADLINE = 30 * 86400.0
WITHDRAWN = "undecided", False, UndecidedReason.UNEXPLAINED_INTERFERENCE


class ScreenedFleet(Incident):
    async def run_sweep(self):
        sweep = await self.wait_for_sweep(await self.start_sweep(), DEADLINE)
        assert sweep.state is SweepState.COMPLETED
        self.sweep_row_count = len(self.actuations)
        return sweep

    async def finish_screening(self):
        await self.wait_for_screens(DEADLINE)
        self.findings = await self.retry_request(lambda x: x.investigations.list_findings())
        self.investigations = await self.retry_request(lambda x: x.investigations.list_investigations())
        [codes] = await self.retry_request(lambda x: x.receivers.load_pair_codes([RECEIVER]))
        self.pairs = {sender: decode_pair_code(code) for sender, code in codes.items()}

    def screen_fleet(self, sweep_count=1):
        async def run_scenario():
            for _ in range(sweep_count):
                await self.run_sweep()
                await self.finish_screening()

        self.run_test(run_scenario)
        return self

    def list_screening_rows(self, *modes):
        return [x for x in self.actuations[self.sweep_row_count :] if x.mode in modes]

    async def wait_for_screen(self):
        await self.wait_until(self.list_held_loops, "a screen", 3600)
        await asyncio.sleep(120)
        [investigation] = await self.retry_request(lambda x: x.investigations.list_investigations())
        return investigation


def test_senders_that_harm_only_together_share_a_finding_and_lose_their_clearances():
    fleet = ScreenedFleet(build_loops(3), lambda u: 50 * (u("batch-0") + u("batch-1") > 1.05)).screen_fleet()
    [entry] = fleet.findings
    assert [(x.senders, x.receiver) for x in entry.findings] == [(("batch-0", "batch-1"), RECEIVER)]
    assert fleet.pairs == {"batch-0": WITHDRAWN, "batch-1": WITHDRAWN, "batch-2": ("uncoupled", False, None)}
    assert [(x.started_by, x.outcome) for x in fleet.investigations] == [("screening", Outcome.CAUSE_FOUND)]
    first, second = (fleet.list_intervals(x, "push") for x in ("batch-0", "batch-1"))
    assert not any(a < d and c < b for a, b in first for c, d in second)  # P1
    fleet.check_caps_and_rests()


def test_harm_at_the_operating_point_is_found_and_the_next_sweep_needs_no_new_test():
    def compute_latency(u):
        return -60 * u(RECEIVER) + 100 * max(u("batch-0") + u(RECEIVER) - 1.05, 0)

    fleet = ScreenedFleet(build_loops(2), compute_latency, {RECEIVER: 0.7}).screen_fleet(sweep_count=2)
    [finding] = fleet.findings[0].findings
    assert (finding.senders, finding.method) == (("batch-0",), "push")
    assert fleet.pairs == {"batch-0": WITHDRAWN, "batch-1": ("uncoupled", False, None)}
    second, first = fleet.investigations
    assert (finding.investigation_id, second.findings, second.pulse_count) == (first.id, (finding,), 0)


def test_spikes_that_need_the_operating_point_are_reported():
    indexes = itertools.count()
    fleet = ScreenedFleet(
        build_loops(2), lambda u: 50 * (0.5 < u(RECEIVER) < 0.9 and next(indexes) % 41 == 20), {RECEIVER: 0.7}
    )
    [entry] = fleet.screen_fleet().findings
    assert not entry.findings and entry.unexplained_channels[0].spike_count >= 3


def test_undeclared_loop_is_found_without_a_push_and_the_clearances_in_its_noise_are_withdrawn():
    loops = [*build_loops(4), *(build_loop(name, f"rack-{name}") for name in ("hidden", "other"))]
    fleet = ScreenedFleet(loops, lambda u: 20 * u(RECEIVER) + 40 * u("hidden")).screen_fleet()
    [entry] = fleet.findings
    [finding], [excess] = entry.findings, entry.excess_noise
    assert (finding.senders, finding.method, finding.is_undeclared) == (("hidden",), "hold", True)
    assert excess.basis == "similar_channels" and excess.noise > 10 * excess.usual_noise
    assert set(fleet.pairs.values()) == {WITHDRAWN}
    assert not fleet.list_screening_rows("push")
    assert "other" not in {x.sender for x in fleet.investigations[0].ranking}


def test_noise_above_that_of_earlier_sweeps_is_reported_until_it_falls():
    rng, deviations = random.Random(1), [0.0]
    fleet = ScreenedFleet(build_loops(1), lambda u: 300 * u(RECEIVER) + rng.gauss(0, deviations[-1]))

    async def run_scenario():
        await fleet.update_policy(screen_receivers=False)
        bases = []
        for deviation in (0.0, 20.0, 20.0, 0.0):
            deviations.append(deviation)
            await fleet.run_sweep()
            await fleet.finish_screening()
            bases.append([x.basis for entry in fleet.findings for x in entry.excess_noise])
            assert not fleet.list_screening_rows("hold", "push")
        return bases

    assert fleet.run_test(run_scenario) == [[], ["earlier_sweeps"], ["earlier_sweeps"], []]


def test_noise_that_appears_only_at_the_operating_point_is_reported_without_a_finding():
    rng = random.Random(1)
    fleet = ScreenedFleet(
        build_loops(2), lambda u: rng.gauss(0, 20) * (0.5 < u(RECEIVER) < 0.9), {RECEIVER: 0.7}
    )
    [entry] = fleet.screen_fleet().findings
    [excess] = entry.excess_noise
    assert (excess.basis, entry.findings) == ("operating_point", ())
    assert excess.noise == pytest.approx(20, rel=0.3)
    assert {x[0] for x in fleet.pairs.values()} == {"uncoupled"}


def test_mapped_coupling_costs_one_screen_and_leaves_no_record():
    fleet = ScreenedFleet(build_loops(2), lambda u: 300 * u(RECEIVER) + 30 * u("batch-0")).screen_fleet()
    assert (fleet.findings, fleet.investigations, fleet.pairs["batch-0"][0]) == ([], [], "coupled")
    assert not fleet.list_screening_rows("push")


def test_receivers_take_turns_within_the_budget(monkeypatch):
    monkeypatch.setattr(screening, "MIN_BUDGET_SECONDS", 1800.0)
    fleet, screened_ids = ScreenedFleet(build_loops(3), None), []

    async def run_scenario():
        for _ in range(2):
            await fleet.run_sweep()
            screened = {}
            while await fleet.retry_request(lambda x: has_pending_screens(x.store)):
                screened.update(dict.fromkeys(fleet.list_held_loops()))
                await asyncio.sleep(60)
            screened_ids.append(list(screened))

    fleet.run_test(run_scenario)
    assert screened_ids == [["batch-0", "batch-1"], ["batch-2", RECEIVER]]


def test_causes_beyond_the_budget_for_tests_lose_their_clearances_and_are_tested_after_the_next_sweep(
    monkeypatch,
):
    monkeypatch.setattr(screening, "MIN_BUDGET_SECONDS", 2 * 3600.0)
    receivers = [f"a-{index}" for index in range(2)]
    loops = [build_loop(f"{x}{suffix}", x) for x in receivers for suffix in ("", "-sender")]
    loops += [build_loop(f"z-{x}-{index}", x) for x in receivers for index in range(8)]
    fleet = ScreenedFleet([*loops, *build_loops(1)], None, dict.fromkeys(receivers, 0.7))
    read_channels = fleet.plant.read_channels

    def read_harmed_channels(loop_id, now):
        readings = read_channels(loop_id, now)
        if loop_id in receivers:
            load = sum(fleet.plant.read_parameters(x, now)["u"] for x in (loop_id, f"{loop_id}-sender"))
            readings["latency"] += 100 * max(load - 1.05, 0)
        return readings

    async def run_scenario():
        counts = []
        for _ in range(2):
            await fleet.run_sweep()
            await fleet.finish_screening()
            counts.append([(len(x.findings), len(x.suspects)) for x in fleet.findings])
            rows = await fleet.retry_request(lambda x: x.receivers.load_pair_codes(receivers))
            codes = [row[f"{x}-sender"] for x, row in zip(receivers, rows, strict=True)]
            assert list(map(decode_pair_code, codes)) == [WITHDRAWN] * 2
        return counts

    fleet.plant.read_channels = read_harmed_channels
    assert fleet.run_test(run_scenario) == [[(1, 0), (0, 1)], [(1, 0), (1, 0)]]


@pytest.mark.parametrize("work", ["retest", "investigation"])
def test_operators_work_ends_a_screens_hold_at_once(work):
    fleet = ScreenedFleet(build_loops(2), None)

    async def run_scenario():
        await fleet.run_sweep()
        screen = await fleet.wait_for_screen()
        if work == "retest":
            await fleet.retry_request(lambda x: x.sweeps.retest_pairs(PairScope(loops=(RECEIVER,)), "test"))
        else:
            assert (await fleet.start_investigation(screen.request.loop)).id == 1
        await asyncio.sleep(60)
        held_ids = fleet.list_held_loops()
        await fleet.finish_screening()
        return screen.request.loop, held_ids

    screened_id, held_ids = fleet.run_test(run_scenario)
    assert screened_id not in held_ids
    assert [x.outcome for x in fleet.investigations] == [Outcome.NO_CAUSE] * (work == "investigation")
    fleet.check_caps_and_rests()


def test_turning_the_screening_off_ends_its_holds():
    fleet = ScreenedFleet(build_loops(2), None)

    async def run_scenario():
        await fleet.run_sweep()
        await fleet.wait_for_screen()
        await fleet.update_policy(screen_receivers=False)
        await asyncio.sleep(180)
        return await fleet.retry_request(lambda x: has_pending_screens(x.store)), fleet.list_held_loops()

    assert fleet.run_test(run_scenario) == (False, [])


def test_new_leader_continues_the_screening():
    fleet = ScreenedFleet(
        build_loops(2), lambda u: 100 * max(u("batch-0") + u(RECEIVER) - 1.05, 0), {RECEIVER: 0.7}
    )

    async def run_scenario():
        await fleet.run_sweep()
        await fleet.wait_for_screen()
        for node in fleet.nodes:
            node.kill_process()
            node.start_process()
        fleet.update_connectivity()
        await fleet.finish_screening()

    fleet.run_test(run_scenario)
    assert fleet.pairs["batch-0"] == WITHDRAWN


@pytest.mark.parametrize(
    ("levels", "expected"),
    [([1, 1.1, 0.9, 1, 20], ["batch-3"]), ([1, 1, 1, 20], []), ([0.1, 0.5, 2, 8, 30], [])],
    ids=["outlier", "too-few", "varied"],
)
def test_noise_is_compared_only_with_enough_similar_channels(levels, expected):
    loops = build_loops(len(levels) - 1)
    topology = Topology(Fleet((Resource("feed"),), tuple(loops), Settings()))
    noise = {x.id: [ChannelNoise("latency", y, 0.0, 0.0)] for x, y in zip(loops, levels, strict=True)}
    assert list(list_noisy_channels(topology, noise)) == expected
