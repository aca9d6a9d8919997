"""Large rounds of different partitions start at intervals, which grow while grants are late."""

import asyncio
from itertools import pairwise

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR
from tests.coordinator.test_partitions import build_bridge, run_script
from vantra.coordinator.sweeps import round_writer
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.round_writer import RoundWriter
from vantra.planning.sweeps import round_spacing
from vantra.planning.sweeps.ledger import (
    RECENT_EXPERIMENT_COUNT,
    RoundUsage,
    SweepLedger,
)
from vantra.planning.sweeps.round_spacing import estimate_late_fraction
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment, Hold, Pulse, RoundPlan

LOOPS = [build_bridge(f"loop-{index}", f"feed-{index}") for index in range(4)]
HOLD_SECONDS = 1800


def save_rounds_together(late_grant_fraction=0.0, max_delay_seconds=1e6, experiment_count=1):
    """Return the intervals between the starts, as fractions of a hold and its rest."""
    fractions = []

    async def save_round(node, index, start):
        rounds, fence, end = RoundWriter(node), node.election.leadership.fence, start + HOLD_SECONDS
        await rounds.synchronize_rounds()
        rounds.ledger.late_grant_fraction = late_grant_fraction
        loop_id, pulses = LOOPS[index].id, (Pulse(start + 100, start + 130, 0),)
        experiments = (Experiment(f"{index + 1}-0", loop_id, pulses),) * experiment_count
        plan = RoundPlan(index + 1, 1, start, end, (Hold(loop_id, start, end),), experiments)
        saved = await rounds.save_round(
            [fence], plan, node.fleets.current, f"partition-{index}", None, None, end + max_delay_seconds
        )
        plan = saved.index.plan
        assert (plan.holds[0].start, plan.holds[0].end) == (plan.start, plan.start + HOLD_SECONDS)
        return plan.start

    async def save_rounds(node):
        start = node.service_clock.get_time() + 100
        starts = sorted(await asyncio.gather(*(save_round(node, x, start) for x in range(len(LOOPS)))))
        assert starts[0] == start
        cycle_seconds = HOLD_SECONDS + node.fleets.topology.settings.min_rest_seconds
        fractions.extend((later - earlier) / cycle_seconds for earlier, later in pairwise(starts))

    async def script(deployment):
        await asyncio.sleep(60)
        await deployment.send_request(deployment.nodes[0], save_rounds)

    run_script(LOOPS, script)
    return fractions


@pytest.mark.parametrize(("late_grant_fraction", "cycle_count"), [(0.0, 0.6), (0.03, 1.6), (0.5, 3.0)])
def test_concurrent_saves_get_separate_intervals(monkeypatch, late_grant_fraction, cycle_count):
    monkeypatch.setattr(round_spacing, "MIN_SPACED_HOLD_COUNT", 1)
    monkeypatch.setattr(round_spacing, "EXPERIMENTS_PER_HOLD", 1)
    assert save_rounds_together(late_grant_fraction) == pytest.approx([cycle_count / 4] * 3, abs=0.002)


def test_late_grants_do_not_delay_rounds_without_experiments(monkeypatch):
    monkeypatch.setattr(round_spacing, "MIN_SPACED_HOLD_COUNT", 1)
    assert save_rounds_together(0.5, experiment_count=0) == pytest.approx([0.6 / 4] * 3, abs=0.002)


def test_small_rounds_are_not_delayed():
    assert save_rounds_together(0.5) == [0, 0, 0]


def test_round_is_not_delayed_past_its_latest_end(monkeypatch):
    monkeypatch.setattr(round_spacing, "MIN_SPACED_HOLD_COUNT", 1)
    assert save_rounds_together(max_delay_seconds=0) == [0, 0, 0]


def test_round_is_not_delayed_past_the_time_of_day_of_a_pair(monkeypatch):
    select_open_demands, windows = SweepReceivers.select_open_demands, []

    def require_window(receivers, topology):
        demands = select_open_demands(receivers, topology)
        return {
            x: replace(y, required_windows=dict.fromkeys(topology.list_senders(x), tuple(windows)))
            for x, y in demands.items()
        }

    async def script(deployment):
        await asyncio.sleep(HOUR)
        now = deployment.nodes[0].coordinator.service_clock.get_time()
        windows.append((int(now % DAY), int(now % DAY + HOUR)))
        await deployment.start_sweep()
        await asyncio.sleep(HOUR)
        assert [x for x in deployment.actuations if x.token is not None]

    monkeypatch.setattr(SweepReceivers, "select_open_demands", require_window)
    monkeypatch.setattr(round_writer, "find_start_delay", lambda *_: 3 * HOUR)
    run_script([build_bridge(x, "feed") for x in "ab"], script)


def test_late_grants_are_forgotten_after_later_experiments():
    ledger, count = SweepLedger(1), RECENT_EXPERIMENT_COUNT // 4
    assert [estimate_late_fraction(ledger, x) for x in (1, 41)] == pytest.approx([0, 0.04])
    ledger.add_round(RoundUsage(1, 1, 0.0, count, voids={VoidReason.LATE_GRANT: count // 5}))
    assert estimate_late_fraction(ledger, 1) == pytest.approx(0.05)
    for round_id in range(2, 16):
        ledger.add_round(RoundUsage(round_id, 1, 0.0, count, voids={VoidReason.LATE_PUSH: count}))
    assert estimate_late_fraction(ledger, 40) < 0.003
