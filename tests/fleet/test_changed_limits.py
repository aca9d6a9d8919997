"""A limit, the agent's range and the alerts after the fleet or the plant has changed."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.fleet.changing_plant import FULL_RANGE, GAIN, HOUR, ChangingPlant, build_channel, build_parameter
from vantra.coordinator.alerts.rules import ALERT_LIFETIME_SECONDS
from vantra.protocol.diagnoses import Tolerance
from vantra.protocol.sweeps import SweepPolicy

FIRST_ALERT = [("coupling", "first")]
SAFE_HIGH = pytest.approx(0.08, abs=0.05)
SAFE_LOW = pytest.approx(-0.08, abs=0.05)


@pytest.fixture
def plant():
    return ChangingPlant()


def test_reversed_goal_outdates_the_limit_and_restores_the_alert(plant):
    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        plant.get_channel("first")["goal"] = "maximize"
        await plant.apply_fleet()
        assert ((await plant.get_limit()).is_outdated, await plant.list_alerts()) == (True, FIRST_ALERT)
        await asyncio.sleep(2 * HOUR)
        (harm,) = (await plant.send_request(lambda node: node.diagnoses.load_harms())).rows
        assert (harm.is_outdated, harm.harmful_share) == (True, pytest.approx(0.83, abs=0.1))
        assert await plant.list_alerts() == FIRST_ALERT
        await plant.run_diagnosis(is_incremental=True)
        assert (plant.get_range(), (await plant.get_limit()).is_outdated) == ((SAFE_LOW, 1), False)


@pytest.mark.parametrize(
    ("before", "after", "expected_range"),
    [
        (lambda x: GAIN * max(x, 0), lambda x: GAIN * abs(x), (SAFE_LOW, SAFE_HIGH)),
        (lambda x: GAIN * x, lambda x: -GAIN * x, (SAFE_LOW, 1)),
        (lambda x: GAIN * abs(x), lambda x: GAIN * max(x, 0), (-1, SAFE_HIGH)),
    ],
    ids=["added", "reversed", "vanished"],
)
def test_harm_that_changes_on_one_side_outdates_the_limit(plant, before, after, expected_range):
    plant.effects["first"] = before

    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        plant.effects["first"] = after
        await plant.run_sweep()
        assert (await plant.get_limit()).is_outdated
        assert await plant.count_changes() == {"changed": 1}
        assert await plant.list_alerts() == (FIRST_ALERT if after(-1) else [])
        await plant.run_diagnosis(is_incremental=True)
        assert plant.get_range() == expected_range


@pytest.mark.parametrize("cause", ["outdated", "excluded", "unconfirmed"])
def test_new_diagnosis_keeps_protecting_a_receiver_that_it_cannot_measure(plant, cause):
    plant.effects["second"] = lambda load: -GAIN * load

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        if cause == "unconfirmed":
            plant.get_channel("second")["min_effect_absolute"] = 1e6
            await plant.change_unit("second", "W", 1000.0)
            plant.effects["second"] = lambda load: 0.0  # The retest would confirm a visible response.
            await plant.run_retest("second")
            assert (await plant.get_pair("second")).status == "uncoupled"
            plant.effects["second"] = lambda load: -GAIN * load
        else:
            plant.get_channel("second")["lag_seconds"] = 0.01
            plant.get_channel("second")["max_lag_seconds"] = 0.01
            await plant.apply_fleet()
        if cause == "excluded":
            await plant.run_retest("second")
            policy = SweepPolicy(excluded_loops=("second",))
            await plant.send_request(lambda node: node.sweeps.set_policy(policy))
        for _ in range(2):
            await plant.run_diagnosis(is_incremental=True)
            limit = await plant.get_limit()
            assert plant.get_range() == (limit.low, limit.high) == (SAFE_LOW, SAFE_HIGH)
            assert (limit.low_cause, [*limit.incomplete_receivers]) == (("second", "heat"), ["second"])


def test_new_diagnosis_widens_the_range_once_the_coupling_is_resolved(plant):
    plant.effects["second"] = lambda load: -GAIN * load

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.effects["second"] = lambda load: 0.0
        await plant.run_retest("second")
        await plant.run_diagnosis(is_incremental=True)
        limit = await plant.get_limit()
        assert (plant.get_range(), limit.is_complete, limit.is_outdated) == ((-1, SAFE_HIGH), True, False)
        plant.effects["first"] = lambda load: 0.0
        await plant.run_retest("first")
        await asyncio.sleep(HOUR)
        assert plant.get_range() == FULL_RANGE


def test_limit_from_a_provisional_verdict_is_incomplete(plant):
    plant.add_slow_channel("first")

    @plant.run_script
    async def run_test():
        sweep = await plant.deployment.start_sweep()
        while not (await plant.get_pair("first")).verdict:
            await asyncio.sleep(60)
        await plant.send_request(lambda node: node.sweeps.cancel_sweep())
        await plant.finish_sweep(sweep)
        assert (await plant.get_pair("first")).verdict.is_provisional
        await plant.run_diagnosis()
        limit = await plant.get_limit()
        assert (limit.high < 0.2, limit.incomplete_receivers.get("first")) == (True, "undecided")


def test_tolerance_applies_only_in_the_unit_in_which_it_was_given(plant):
    plant.effects["second"] = lambda load: -GAIN * load
    for receiver in plant.scales:
        plant.scales[receiver], plant.get_channel(receiver)["unit"] = 1000.0, "W"

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(tolerances=(Tolerance("heat", 8000.0),))
        await plant.change_unit("first", "kW", 1.0)
        await plant.run_diagnosis(is_incremental=True)  # It keeps the tolerance for `second`.
        await plant.run_retest("first")
        await plant.run_diagnosis(is_incremental=True)
        assert plant.get_range() == (pytest.approx(-0.4, abs=0.06), SAFE_HIGH)


def test_clearance_at_a_reduced_amplitude_keeps_the_range(plant):
    plant.effects["first"] = lambda load: 100 * max(0.0, load - 0.6)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.get_channel("first")["max"] = 125
        await plant.apply_fleet()
        await plant.run_retest("first")
        await asyncio.sleep(HOUR)
        assert (await plant.get_pair("first")).status == "uncoupled_at_reduced_amplitude"
        assert plant.get_range() == (-1, pytest.approx(0.6, abs=0.05))


def test_only_its_own_neutral_ends_the_range_of_a_parameter(plant):
    parameters = plant.loops["sender"]["parameters"]

    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        for neutral in (0, 0.5):
            parameters["fan"] = build_parameter() | {"neutral": neutral}
            await plant.apply_fleet()
            await asyncio.sleep(HOUR)
            assert (plant.get_range(), await plant.list_alerts()) == ((-1, SAFE_HIGH), FIRST_ALERT)


def test_limit_is_incomplete_while_a_clearance_is_outdated(plant):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.loops["second"]["channels"].append(build_channel("latency"))
        await plant.apply_fleet()
        assert (await plant.get_limit()).incomplete_receivers == {"second": "undecided"}
        await plant.run_retest("second")
        assert (await plant.get_limit()).is_complete


def test_renamed_parameter_restores_the_alert(plant):
    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        plant.loops["sender"]["parameters"] = {"target": build_parameter()}
        await plant.apply_fleet()
        assert await plant.list_alerts() == FIRST_ALERT


@pytest.mark.parametrize(("seconds", "is_expired"), [(HOUR / 4, False), (3 * HOUR, True)])
def test_removal_of_a_harm_expires_without_known_trials(plant, seconds, is_expired):
    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        plant.is_recording = False
        await asyncio.sleep(seconds)
        assert await plant.list_alerts() == (FIRST_ALERT if is_expired else [])
        view = await plant.send_request(lambda node: node.diagnoses.get_diagnosis("sender"))
        assert (view.operation is None) == is_expired
        plant.is_recording = True
        await asyncio.sleep(2 * HOUR)
        assert await plant.list_alerts() == []


def test_removal_of_a_harm_ends_with_an_agent_that_keeps_its_trials_private(plant):
    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        plant.tuner_tasks["sender"].cancel()
        await asyncio.sleep(60)
        plant.start_tuner("sender", reports_trials=False)
        await asyncio.sleep(300)
        assert await plant.list_alerts() == FIRST_ALERT


def test_recommended_range_in_the_fleet_file_restores_no_alert(plant):
    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        plant.loops["sender"]["parameters"]["load"]["high"] = (await plant.get_limit()).high
        await plant.apply_fleet()
        await asyncio.sleep(HOUR)
        assert (plant.get_range(), await plant.list_alerts()) == ((-1, SAFE_HIGH), [])


@pytest.mark.parametrize(("unit", "scale"), [("W", 1000.0), ("MW", 0.001)])
def test_new_unit_changes_neither_the_alert_nor_the_coupling(plant, unit, scale):
    plant.get_channel("first")["min_effect_absolute"] = 2

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert await plant.list_alerts() == FIRST_ALERT
        plant.get_channel("first")["min_effect_absolute"] = 2 * scale
        await plant.change_unit("first", unit, scale)
        verdict = (await plant.get_pair("first")).verdict
        assert (verdict.unit, verdict.effects[0].unit, await plant.list_alerts()) == ("kW", "kW", FIRST_ALERT)
        await plant.run_retest("first")
        assert (await plant.get_pair("first")).verdict.unit == unit
        assert (await plant.list_alerts(), await plant.count_changes()) == (FIRST_ALERT, {})


@pytest.mark.parametrize(("neutral", "expected_range"), [(0, (-1, SAFE_HIGH)), (0.5, FULL_RANGE)])
def test_range_of_a_loop_that_returns_to_the_fleet_depends_on_its_neutral(plant, neutral, expected_range):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        await plant.apply_fleet(omitted_loops=["sender"])
        await plant.run_sweep()
        await asyncio.sleep(60)
        plant.loops["sender"]["parameters"]["load"]["neutral"] = neutral
        await plant.apply_fleet()
        await asyncio.sleep(HOUR)
        assert plant.get_range() == expected_range
        await plant.run_sweep()
        assert (await plant.get_limit()).is_outdated


def test_range_for_a_renamed_channel_ends_with_the_clearance_of_the_new_one(plant):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.get_channel("first")["id"] = "power"
        await plant.apply_fleet()
        for gain, expected_range in ((GAIN, (-1, SAFE_HIGH)), (0, FULL_RANGE)):
            plant.effects["first"] = lambda load, gain=gain: gain * load
            await plant.run_retest("first")
            await asyncio.sleep(HOUR)
            assert plant.get_range() == expected_range


@pytest.mark.parametrize("delay_seconds", [0, 2 * ALERT_LIFETIME_SECONDS])
def test_alert_restarts_when_the_clearance_that_ended_it_is_withdrawn(plant, delay_seconds):
    async def withdraw_clearance(node):
        stored = await node.receivers.load_receiver("first")
        state, (verdict,) = stored.state, stored.state.verdicts
        verdict = replace(verdict, version=state.version + 1, is_provisional=True)
        state = replace(state, version=verdict.version, verdicts=(verdict,))
        assert await node.receivers.save_receiver(stored, state, None, ())

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert await plant.list_alerts() == FIRST_ALERT
        plant.effects["first"] = lambda load: 0.0
        await plant.run_sweep()
        assert await plant.list_alerts() == await plant.list_alerts(delay_seconds) == []
        await plant.send_request(withdraw_clearance)
        assert await plant.list_alerts(delay_seconds) == FIRST_ALERT
        await plant.run_sweep()
        assert await plant.list_alerts(delay_seconds) == []


def test_new_coupling_has_no_earlier_bound_in_an_old_unit(plant):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        plant.effects["second"] = plant.effects["first"]
        await plant.change_unit("second", "W", 1000.0)
        await plant.run_sweep()
        verdict = (await plant.get_pair("second")).verdict
        assert (verdict.coupled, verdict.earlier_bounds) == (True, [])
