"""A pair's `required_windows` withhold only the requests for which a look at another time is of no use."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR
from tests.detection.test_recurrence import NOON, assess, list_absences
from tests.planning.test_sweep_selection import open_demands
from vantra.experiment.demand import REQUEST_DTYPE, decode_payload
from vantra.planning.sweeps.selection import select_due_demands

NOW = 100 * DAY + 12 * HOUR
EARLIER_COUPLING = {"earlier_times": [NOON - DAY], "earlier_effect": 20.0}


@pytest.mark.parametrize(
    ("expiry", "deadline", "expected_probes", "expected_start"),
    [
        pytest.param(0.0, math.inf, [1], NOW + 8 * HOUR, id="needs_no_window"),
        pytest.param(NOW - HOUR, NOW + 2 * DAY, [1], NOW + 8 * HOUR, id="expired_before_the_last_day"),
        pytest.param(NOW - HOUR, NOW + 5 * HOUR, [1], NOW + 8 * HOUR, id="expired_on_the_last_day"),
        pytest.param(NOW + HOUR, NOW + 5 * HOUR, [], NOW + HOUR, id="expires_before_the_deadline"),
    ],
)
def test_request_is_due_outside_of_its_window(expiry, deadline, expected_probes, expected_start):
    topology, demands = open_demands()
    demands["b"] = replace(
        demands["b"],
        required_windows={"a": ((int(20 * HOUR), int(21 * HOUR)),)},
        window_expiries=((0, 0, 1, expiry),),
    )
    due = select_due_demands(topology, demands, [(NOW, NOW + 8 * DAY)], deadline=deadline)
    requests = np.frombuffer(decode_payload(due.demands["b"].payload).requests, REQUEST_DTYPE)
    assert requests["probe"][requests["sender"] == 0].tolist() == expected_probes
    assert due.next_start == expected_start


def test_look_after_the_expiry_widens_the_second_window():
    absences = list_absences(12.5, 14, 15, 16)
    expiry = assess(*absences, **EARLIER_COUPLING).window_expiry
    before, after = (assess(*absences, (expiry + x, 0.0), **EARLIER_COUPLING) for x in (-1, 1))
    assert before.is_recurrent and before.required_windows == ((NOON - HOUR, NOON),)
    assert after.is_recurrent and after.required_windows[0] == (NOON - 3 * HOUR, NOON)
    assert after.window_expiry == math.inf


def test_windows_do_not_expire_without_a_look_in_one_of_them():
    assessment = assess(*list_absences(14, 15, 16), **EARLIER_COUPLING)
    assert assessment.required_windows and assessment.window_expiry == math.inf
