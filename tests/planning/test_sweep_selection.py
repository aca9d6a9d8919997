import math

import numpy as np
import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR, build_fleet, build_loop
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.experiment.demand import REQUEST_DTYPE, decode_payload
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.selection import select_due_demands


def open_demands():
    topology = Topology(build_fleet([*map(build_loop, "abc")]))
    return topology, {x: summarize_demand(topology, open_pairs(topology, x, None, 1)) for x in topology.loops}


def list_requested_pairs(topology, demands):
    return {
        topology.list_senders(receiver)[index] + receiver
        for receiver, demand in demands.items()
        for index in np.frombuffer(decode_payload(demand.payload).requests, REQUEST_DTYPE)["sender"]
    }


@pytest.mark.parametrize(
    ("interval_hours", "expected_hour"),
    [
        pytest.param([(12, 60)], 23.5, id="later_today"),
        pytest.param([(24.1, 60)], 24.1, id="due_after_midnight"),
        pytest.param([(24.4, 60)], 47.5, id="too_late_for_the_pulses"),
        pytest.param([(12, 23), (48, 60)], 48, id="after_a_blackout"),
        pytest.param([(12, 23), (36, 47)], math.inf, id="always_in_a_blackout"),
    ],
)
def test_pair_waits_for_its_time_of_day(interval_hours, expected_hour):
    topology, demands = open_demands()
    all_pairs = list_requested_pairs(topology, demands)
    demands["b"] = replace(demands["b"], required_windows={"a": ((int(23.5 * HOUR), int(24.5 * HOUR)),)})
    intervals = [(100 * DAY + start * HOUR, 100 * DAY + end * HOUR) for start, end in interval_hours]
    due = select_due_demands(topology, demands, intervals)
    is_due = expected_hour == interval_hours[0][0]
    assert all_pairs - list_requested_pairs(topology, due.demands) == (set() if is_due else {"ab"})
    assert due.next_start == (math.inf if is_due else 100 * DAY + expected_hour * HOUR)
    assert due.latest_start == pytest.approx(100 * DAY + 24 * HOUR + 600 if is_due else math.inf, abs=1)
    assert due.demands["b"].carried_senders == ((0,) if is_due else ())
    assert due.unreachable_senders == ({"b": ["a"]} if expected_hour == math.inf else {})


@pytest.mark.parametrize(("void_fraction", "expected_hour"), [(0.0, 20), (0.4, 20), (0.96, 68), (1.0, 120)])
def test_forecast_counts_the_days_whose_windows_faults_void(void_fraction, expected_hour):
    topology, demands = open_demands()
    demands["b"] = replace(demands["b"], required_windows={"a": ((int(20 * HOUR), int(22 * HOUR)),)})
    intervals = [(100 * DAY + 12 * HOUR, 105 * DAY)]
    due = select_due_demands(topology, demands, intervals, void_fraction, 105 * DAY)
    assert due.last_start == pytest.approx(100 * DAY + expected_hour * HOUR, abs=HOUR)
