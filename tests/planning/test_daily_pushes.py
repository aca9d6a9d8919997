"""The planner's count of a day's pulses, which covers an agent that has lost its own."""

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import build_fleet, build_loop
from vantra.clock import MonotonicClock
from vantra.coordinator.membership.service_clock import ServiceClock, TimeRecord
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage, SweepLedger
from vantra.planning.sweeps.rules import FleetStatus, SweepRules
from vantra.protocol.sweeps import SweepPolicy

HOUR_SECONDS, START = 3600.0, 1e9


@pytest.mark.parametrize(("elapsed_hours", "expected_count"), [(23, 0), (25, 10)])
def test_steps_of_all_wall_clocks_during_outages_do_not_shorten_the_day(elapsed_hours, expected_count):
    topology, ledger = (
        Topology(build_fleet([replace(build_loop("a"), max_pushes_per_day=10)])),
        SweepLedger(1),
    )
    ledger.add_round(RoundUsage(1, 1, START, loops={"a": LoopUsage(START, 600.0, 10)}))
    record = TimeRecord("old", 1, START, 0.0, "", START)
    for timeline in (2, 3):
        clock = ServiceClock(MonotonicClock(), lambda: 0.0, 0.0)
        record = clock.build_takeover_record(record, "new", timeline, record.unix_time + 5 * HOUR_SECONDS)
    now = record.service_time + elapsed_hours * HOUR_SECONDS
    status = FleetStatus({"a": 0.0}, skipped_seconds=record.get_recent_skipped_seconds(now))
    constraints = SweepRules(SweepPolicy(), ledger).compute_constraints(topology, status, now)
    assert constraints.loops["a"].remaining_pulses == expected_count
