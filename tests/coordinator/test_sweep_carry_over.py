"""An unfinished sweep hands its evidence and its open pairs to the next."""

import asyncio
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
from vantra.experiment.demand import REQUEST_DTYPE, decode_payload
from vantra.fleet.model import Channel
from vantra.planning.rounds.planner import RoundPlanner
from vantra.protocol.sweeps import PairScope
from vantra.protocol.verdicts import UndecidedReason


def build_harness():
    """The pairs toward "c" and "d" need several holds each."""
    channels = (Channel("draw", min_effect_absolute=0.5),)
    return SweepHarness([*map(build_loop, "ab"), *(build_loop(x, channels=channels) for x in "cd")])


async def run_unfinished_sweep(harness, deadline_seconds=7 * HOUR):
    """Return the names of the pairs that it leaves, and its largest token."""
    sweep = await harness.call_service("sweeps.start_sweep", deadline_seconds=deadline_seconds)
    sweep = await harness.finish_sweep(sweep)
    reasons = await harness.read_reasons()
    assert set(reasons.values()) == {UndecidedReason.DEADLINE}
    assert (sweep.outcome, sweep.progress.overdue_count) == ("unfinished", len(reasons))
    return set(reasons), max(row.token or 0 for row in harness.actuations)


async def list_continued_pairs(harness, last_token):
    """Run a whole sweep, and return the pairs whose verdicts cite an experiment up to `last_token`."""
    assert (await harness.finish_sweep()).outcome == "completed"
    await harness.assert_complete_map()
    verdicts = await harness.read_verdicts()
    assert all(max(verdict.tokens) > last_token for verdict in verdicts.values())
    return {name for name, verdict in verdicts.items() if min(verdict.tokens) <= last_token}


@pytest.mark.parametrize(("day_count", "is_continued"), [(14, True), (21, False)])
def test_next_sweep_continues_from_evidence_of_under_three_weeks(day_count, is_continued):
    harness = build_harness()

    @harness.run_script
    async def run_test():
        unfinished, last_token = await run_unfinished_sweep(harness)
        await asyncio.sleep(day_count * DAY - harness.event_loop.now)
        # A confirmation uses only fresh trains.
        assert await list_continued_pairs(harness, last_token) == (
            unfinished - {"ab"} if is_continued else set()
        )


def test_evidence_outlasts_a_retest_but_not_a_change_of_its_loops():
    harness = build_harness()

    @harness.run_script
    async def run_test():
        unfinished, _ = await run_unfinished_sweep(harness)
        retested, changed_loop = min(unfinished - {"ab"}), "d"
        scope = PairScope(pairs=(tuple(retested),))
        await harness.finish_sweep(await harness.call_service("sweeps.retest_pairs", scope))
        fleet = harness.scenario.fleet
        loop = replace(fleet.loops[-1], channels=(Channel("draw", min_effect_absolute=0.6),))
        await harness.call_service("fleets.apply_fleet", replace(fleet, loops=(*fleet.loops[:-1], loop)))
        await asyncio.sleep(HOUR)
        expected = {name for name in unfinished - {"ab", retested} if name[1] != changed_loop}
        assert expected and any(name[1] == changed_loop for name in unfinished)
        last_token = max(row.token or 0 for row in harness.actuations)
        assert await list_continued_pairs(harness, last_token) == expected


def test_evidence_outlasts_the_arrival_of_a_neighbor():
    harness = build_harness()

    @harness.run_script
    async def run_test():
        fleet = harness.scenario.fleet
        await harness.call_service("fleets.apply_fleet", replace(fleet, loops=fleet.loops[1:]))
        unfinished, last_token = await run_unfinished_sweep(harness, 3 * HOUR)
        await harness.call_service("fleets.apply_fleet", fleet)
        assert await list_continued_pairs(harness, last_token) == unfinished


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_next_sweep_takes_the_unfinished_pairs_first(seed, monkeypatch):
    """How many looks a pair needs is random, so a few others may be decided from the same pulses sooner."""
    harness = SweepHarness([*map(build_loop, "abcdefghijklmnop")], max_hold_seconds=600.0, seed=seed)
    plan_round, pushing_senders, is_served = RoundPlanner.plan_round, [], []

    def check_round(planner, request):
        plan, senders = plan_round(planner, request), set()
        for sender, receiver in ("kc", "pe"):
            if (demand := request.demands.get(receiver)) and demand.carried_senders:
                rows = np.frombuffer(decode_payload(demand.payload).requests, REQUEST_DTYPE)
                senders.update(sender * bool(np.isin(rows["sender"], demand.carried_senders).any()))
        if plan and senders:
            pushing_senders.append([x.sender for x in plan.experiments])
            is_served.append(not senders.isdisjoint(pushing_senders[-1]))
        return plan

    monkeypatch.setattr(RoundPlanner, "plan_round", check_round)

    @harness.run_script
    async def run_test():
        retest = await harness.call_service("sweeps.retest_pairs", PairScope(pairs=(("k", "c"), ("p", "e"))))
        await asyncio.sleep(10)
        await harness.call_service("sweeps.cancel_sweep")
        await harness.finish_sweep(retest)
        assert (await harness.read_reasons()).keys() == {"kc", "pe"}
        await harness.start_sweep()
        while not (verdicts := await harness.read_verdicts()).keys() >= {"kc", "pe"}:
            assert len(verdicts) < 16 * 15 / 2 and harness.event_loop.now < DAY
            await asyncio.sleep(HOUR / 6)
        assert set(list(dict.fromkeys(pushing_senders[0]))[:2]) == {"k", "p"}
        # Receivers that have waited for several rounds may take one.
        assert all(map(any, itertools.pairwise(is_served)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="costly_carried_pairs_finish_last")
def test_next_sweep_decides_costly_unfinished_pairs_before_all_others():
    harness = build_harness()

    @harness.run_script
    async def run_test():
        unfinished, _ = await run_unfinished_sweep(harness)
        await harness.finish_sweep()
        verdicts = await harness.read_verdicts()
        others = verdicts.keys() - unfinished
        assert max(verdicts[x].decided_at for x in unfinished) < min(verdicts[x].decided_at for x in others)
