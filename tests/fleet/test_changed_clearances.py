"""What a clearance proves about a coupling that was found before the fleet changed."""

import asyncio

import pytest

from tests.fleet.changing_plant import FULL_RANGE, GAIN, HOUR, ChangingPlant, build_channel, build_parameter
from vantra.detection.ledger import Ledger

DAY = 24 * HOUR
FIRST_ALERT = [("coupling", "first")]


@pytest.fixture
def plant():
    return ChangingPlant()


@pytest.mark.parametrize("is_repaired", [False, True])
@pytest.mark.parametrize("channel_fields", [{"unit": "kJ/s"}, {"min_effect_absolute": 3}], ids=str)
def test_daily_coupling_is_cleared_only_at_its_time_of_day(plant, channel_fields, is_repaired):
    event_loop = plant.deployment.event_loop
    plant.effects["first"] = lambda load: GAIN * load * (event_loop.now % DAY < 8 * HOUR)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert (await plant.get_pair("first")).status == "coupled"
        plant.get_channel("first").update(channel_fields)
        await plant.apply_fleet()
        if is_repaired:
            plant.effects["first"] = lambda load: 0.0
        await asyncio.sleep(16 * HOUR - event_loop.now)
        sweep = await plant.run_sweep()
        pair = await plant.get_pair("first")
        assert (pair.status, pair.verdict.sweep_id) == ("uncoupled" if is_repaired else "coupled", sweep.id)
        assert 23 * HOUR < event_loop.now < 2 * DAY


def test_daily_coupling_keeps_its_time_of_day_when_the_probes_are_reordered(plant):
    event_loop = plant.deployment.event_loop
    plant.effects["first"] = lambda load: (
        GAIN * max(load, 0) * ((event_loop.now + 2 * HOUR) % DAY < 10 * HOUR)
    )
    plant.loops["sender"]["probes"] = [{"load": "high"}, {"load": "low"}]

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        plant.loops["sender"]["probes"].reverse()
        await plant.apply_fleet()
        await asyncio.sleep(16 * HOUR - event_loop.now)
        sweep = await plant.run_sweep()
        pair = await plant.get_pair("first")
        assert (pair.status, pair.verdict.sweep_id, pair.verdict.probe_index) == ("coupled", sweep.id, 1)


@pytest.mark.parametrize("slope", [2, 8])
def test_clearance_without_the_harmful_probe_keeps_the_range(plant, slope):
    plant.effects["first"] = lambda load: slope * GAIN * max(0.0, load - 0.3)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        diagnosed_range = plant.get_range()
        plant.loops["sender"]["probes"] = [{"load": "low"}]
        await plant.apply_fleet()
        await plant.run_sweep()
        await asyncio.sleep(HOUR)
        resolved_count = (await plant.count_changes()).get("resolved", 0)
        assert (plant.get_range(), resolved_count) == ((-1, pytest.approx(0.33, abs=0.06)), 0)
        assert plant.get_range() == diagnosed_range


UNCOVERING_CHANGES = {
    "removed_probe": {"probes": [{"load": "low"}]},
    "narrower_high": {"parameters": {"load": build_parameter() | {"high": 0.25}}},
    "replaced_probe": {
        "parameters": {x: build_parameter() for x in ("load", "fan")},
        "probes": [{"fan": "high"}, {"load": "low"}],
    },
}


@pytest.mark.parametrize("low_gain", [0, -GAIN], ids=["cleared", "still_coupled"])
@pytest.mark.parametrize("change", UNCOVERING_CHANGES)
def test_alert_ends_only_once_the_harmful_push_is_repeated(plant, change, low_gain):
    plant.effects["first"] = lambda load: 2 * GAIN * max(0.0, load - 0.3) + low_gain * max(0.0, -load)
    original = plant.loops["sender"]

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert await plant.list_alerts() == FIRST_ALERT
        plant.loops["sender"] = original | UNCOVERING_CHANGES[change]
        await plant.apply_fleet()
        await plant.run_sweep()
        expected_changes = {} if low_gain else {"unconfirmed": 1}
        assert (await plant.list_alerts(), await plant.count_changes()) == (FIRST_ALERT, expected_changes)
        plant.loops["sender"], plant.effects["first"] = original, lambda load: 0.0
        await plant.apply_fleet()
        await plant.run_sweep()
        assert await plant.list_alerts() == []


@pytest.mark.parametrize(
    "change",
    [
        {"probes": [{"load": "low"}, {"load": "high"}]},
        {"probes": [{"load": "high"}]},
        {"parameters": {"load": build_parameter() | {"high": 2, "low": -0.5}}},
        {"parameters": {x: build_parameter() for x in ("load", "fan")}},
    ],
    ids=["reordered_probes", "removed_helpful_probe", "wider_high", "added_parameter"],
)
def test_clearance_that_covers_the_harmful_push_resolves_it(plant, change):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.loops["sender"] |= change
        plant.effects["first"] = lambda load: 0.0
        await plant.apply_fleet()
        await plant.run_sweep()
        await asyncio.sleep(HOUR)
        assert (plant.get_range(), await plant.count_changes()) == (FULL_RANGE, {"resolved": 1})


@pytest.mark.parametrize("change", [*UNCOVERING_CHANGES, "removed_channel"])
def test_new_diagnoses_keep_the_range_of_a_harm_that_cannot_be_measured_again(plant, change):
    plant.effects = {
        "first": lambda load: 2 * GAIN * max(0.0, load - 0.3),
        "second": lambda load: -GAIN * load,
    }
    plant.loops["first"]["channels"].append(build_channel("power"))
    sender, first, compute_harm = plant.loops["sender"], plant.loops["first"], plant.effects["first"]

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        expected_high = min(plant.get_range()[1], 0.25 if change == "narrower_high" else 1)
        assert compute_harm(expected_high) < 2.5
        plant.loops["sender"] = sender | UNCOVERING_CHANGES.get(change, {})
        if change == "removed_channel":
            plant.loops["first"] = first | {"channels": first["channels"][1:]}
        plant.effects["first"] = lambda load: 0.0
        await plant.apply_fleet()
        await plant.run_sweep()
        for _ in range(2):
            await plant.run_diagnosis()
            limit = await plant.get_limit()
            assert (plant.get_range()[1], limit.high_cause) == (expected_high, ("first", "heat"))
            assert (limit.is_outdated, limit.is_complete) == (False, True)
        plant.loops |= {"sender": sender, "first": first}
        await plant.apply_fleet()
        await plant.run_sweep()
        await plant.run_diagnosis()
        assert plant.get_range()[1] == 1


@pytest.mark.parametrize("min_effect", [None, 3])
def test_diagnosis_is_current_after_a_clearance_in_a_new_unit(plant, min_effect):
    plant.effects["second"] = lambda load: -GAIN * load

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.effects["second"] = lambda load: 0.0
        plant.get_channel("second")["min_effect_absolute"] = min_effect and 1000 * min_effect
        await plant.change_unit("second", "W", 1000.0)
        await plant.run_sweep()
        await plant.run_diagnosis()
        status, limit = (await plant.get_pair("second")).status, await plant.get_limit()
        assert (status, limit.is_outdated, limit.incomplete_receivers) == ("uncoupled", False, {})
        assert plant.get_range()[0] == -1


@pytest.mark.parametrize(("min_effect", "is_resolved"), [(GAIN / 2, True), (GAIN * 3, False)])
def test_effect_without_a_noise_unit_is_compared_with_a_clearance_in_a_new_unit(
    plant, monkeypatch, min_effect, is_resolved
):
    @plant.run_script
    async def run_test():
        with monkeypatch.context() as patch:  # As in a verdict of 0.3.0.
            patch.setattr(Ledger, "_add_noise_units", lambda _, verdict: verdict)
            await plant.run_sweep()
        await plant.run_diagnosis()
        plant.effects["first"] = lambda load: 0.0
        plant.get_channel("first")["min_effect_absolute"] = 1000 * min_effect
        await plant.change_unit("first", "W", 1000.0)
        await plant.run_sweep()
        await asyncio.sleep(HOUR)
        assert (plant.get_range() == FULL_RANGE) == is_resolved
        assert await plant.count_changes() == {"resolved" if is_resolved else "unconfirmed": 1}


def test_alert_ends_when_the_sender_leaves_the_resource_of_the_harmed_channel(plant):
    plant.fleet["resources"].append({"id": "feed"})
    plant.loops["sender"]["resources"] = plant.loops["first"]["resources"] = ["r", "feed"]
    plant.get_channel("first")["resources"] = ["feed"]
    plant.loops["first"]["channels"].append(build_channel("other") | {"resources": ["r"]})

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert await plant.list_alerts() == FIRST_ALERT
        plant.loops["sender"]["resources"], plant.effects["first"] = ["r"], lambda load: 0.0
        await plant.apply_fleet()
        await plant.run_sweep()
        assert await plant.list_alerts() == []
        assert (await plant.count_changes()).get("resolved") == 1


@pytest.mark.parametrize(("neutral", "gain", "expected_alerts"), [(0.98, 40, FIRST_ALERT), (0.3, 0, [])])
def test_push_from_a_moved_neutral_ends_an_alert_only_if_it_is_long_enough(
    plant, neutral, gain, expected_alerts
):
    plant.effects["first"], plant.loops["sender"]["probes"] = lambda load: 40 * load, [{"load": "high"}]

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert await plant.list_alerts() == FIRST_ALERT
        plant.loops["sender"]["parameters"]["load"]["neutral"] = neutral
        plant.effects["first"] = lambda load: gain * load
        await plant.apply_fleet()
        await plant.run_sweep()
        assert await plant.list_alerts() == expected_alerts
