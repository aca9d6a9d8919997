"""The times of day that a coupled pair keeps for each of its effects."""

from types import SimpleNamespace

import pytest

from vantra.detection.evidence import ObservedResponse
from vantra.detection.updates.decisions import _list_undated_responses

HOUR = 3600


def build_verdict(hours):
    """It was confirmed on "heat" at `hours`, and also lists an effect on "latency"."""
    fields = {"probe_index": 0, "effect": 15.0, "effect_error": 0.3, "min_effect": 2.0}
    fields |= {"lag_seconds": None, "longest_push_seconds": None}
    return SimpleNamespace(
        channel="heat",
        probe_index=0,
        evidence_spans=[(x * HOUR, x * HOUR + 600) for x in hours],
        list_effects=lambda: [SimpleNamespace(channel=x, **fields) for x in ("heat", "latency")],
    )


@pytest.mark.parametrize(("hours", "is_kept"), [([23], False), ([14], True), ([14, 23], True)])
def test_further_effect_keeps_its_times_unless_it_showed_at_each_time_of_the_verdict(hours, is_kept):
    responses = [ObservedResponse("latency", 0, 23 * HOUR)]
    assert _list_undated_responses(responses, build_verdict(hours)) == responses * is_kept
