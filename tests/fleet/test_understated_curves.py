"""A limit and its alert when the map shows more harm than the diagnosis has measured."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from tests.fleet.changing_plant import HOUR, ChangingPlant, build_channel, build_parameter
from vantra.protocol.diagnoses import Tolerance
from vantra.protocol.sweeps import SweepPolicy
from vantra.store import diagnoses
from vantra.store.migrations import migrate_keys

FIRST_ALERT = [("coupling", "first")]


@pytest.fixture
def plant():
    return ChangingPlant()


@pytest.mark.parametrize("has_earlier_limit", [False, True])
def test_harm_that_is_weaker_during_the_diagnosis_gives_no_complete_limit(plant, has_earlier_limit):
    plant.effects["first"] = lambda load: 60 * max(load, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        if has_earlier_limit:
            await plant.run_diagnosis()
        plant.effects["first"] = lambda load: 60 * max(load - 0.4, 0)
        await plant.run_diagnosis()
        await asyncio.sleep(HOUR)
        limit = await plant.get_limit()
        if has_earlier_limit:
            assert limit.high < 0.1 and plant.get_range() == (-1, limit.high)
        else:
            assert limit.incomplete_receivers == {"first": "inconclusive"}
            assert await plant.list_alerts() == FIRST_ALERT


def test_growth_under_a_narrower_push_restores_the_alert(plant):
    plant.effects["first"] = lambda load: 40 * max(load - 0.3, 0)

    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        plant.loops["sender"]["parameters"]["load"]["high"] = 0.45
        await plant.apply_fleet()
        await plant.run_sweep()
        assert await plant.list_alerts() == []
        plant.effects["first"] = lambda load: 55 * max(load, 0)
        await plant.run_sweep()
        assert await plant.list_alerts() == FIRST_ALERT


def test_growth_after_an_amplitude_reset_outdates_the_limit(plant):
    plant.effects["first"] = lambda load: np.interp(load, [0.3, 0.5], [0, 40])
    plant.effects["second"] = lambda load: 60 * (load > 0.8)
    plant.get_channel("second")["max"] = 135

    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        assert (await plant.get_pair("first")).verdict.amplitude < 1
        plant.effects["second"] = lambda load: 0.0
        await plant.send_request(lambda node: node.amplitudes.reset_amplitude("sender", "operator", ""))
        await plant.run_sweep()
        assert (await plant.get_pair("first")).verdict.amplitude == 1
        assert ((await plant.get_limit()).is_outdated, await plant.list_alerts()) == (False, [])
        plant.effects["first"] = lambda load: 120 * max(load, 0)
        await plant.run_sweep()
        assert ((await plant.get_limit()).is_outdated, await plant.list_alerts()) == (True, FIRST_ALERT)


@pytest.mark.parametrize("fields", [{}, {"pairs": (("sender", "first"),)}], ids=["all", "pair"])
def test_new_diagnosis_measures_a_helped_receiver_that_has_set_a_limit(plant, fields):
    plant.effects["first"] = lambda load: 40 * max(-load - 0.3, 0)
    plant.effects["second"] = lambda load: np.interp(load, [0.25, 0.5, 0.75, 1], [0, 30, 0, -20])

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        for request in ({"senders": ("sender",)}, fields):
            await plant.run_diagnosis(**request)
            limit = await plant.get_limit()
            assert (limit.high < 0.3, limit.high_cause, limit.is_complete) == (True, ("second", "heat"), True)


def test_stricter_tolerance_for_all_receivers_replaces_an_earlier_one_for_one(plant):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(tolerances=(Tolerance("heat", 10.0, "first"),))
        plant.effects["first"] = lambda load: 40 * load
        await plant.run_sweep()
        await plant.run_diagnosis(is_incremental=True, tolerances=(Tolerance("heat", 4.0),))
        assert (await plant.get_limit()).high == pytest.approx(0.085, abs=0.025)


def test_clearance_of_a_narrower_push_keeps_the_range_of_a_harm_that_the_verdict_lacks(plant):
    plant.effects["first"] = lambda load: np.interp(load, [0.25, 0.5, 0.75, 1], [0, 30, 0, -20])

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(senders=("sender",))
        high = (await plant.get_limit()).high
        plant.loops["sender"]["parameters"]["load"]["high"] = 0.25
        await plant.apply_fleet()
        await plant.run_sweep()
        await asyncio.sleep(HOUR)
        assert (await plant.get_pair("first")).status == "uncoupled"
        assert plant.get_range() == (-1, high) and high < 0.3


def test_weaker_harm_gives_no_complete_limit_under_a_joint_probe(plant):
    plant.loops["sender"]["parameters"]["fan"] = build_parameter()
    plant.effects["first"] = lambda load: 60 * max(load, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        plant.effects["first"] = lambda load: 60 * max(load - 0.4, 0)
        await plant.run_diagnosis()
        assert (await plant.get_limit()).incomplete_receivers == {"first": "inconclusive"}


def test_interaction_beyond_the_limits_leaves_them_current_and_complete(plant):
    plant.loops["sender"]["parameters"]["fan"] = build_parameter()
    plant.effects["first"] = lambda load: 20 * (load > 0.5) * (1 + max(plant.values.get("fan", 0), 0))

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        await plant.run_sweep()
        limit = await plant.get_limit()
        assert (limit.is_complete, limit.is_outdated) == (True, False)


def test_helped_receiver_that_is_offline_keeps_its_protection(plant):
    plant.effects["first"] = lambda load: 400 * max(load, 0)
    plant.effects["second"] = lambda load: np.interp(load, [0.25, 0.5, 0.75, 1], [0, 30, 0, -20])

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(senders=("sender",))
        plant.effects["first"] = lambda load: 80 * max(load - 0.8, 0)
        await plant.run_sweep()
        plant.tuner_tasks["second"].cancel()
        await asyncio.sleep(HOUR)
        for _ in range(2):
            await plant.run_diagnosis(is_incremental=True)
            limit = await plant.get_limit()
            assert (limit.high < 0.3, [*limit.incomplete_receivers]) == (True, ["second"])


def test_summary_without_curves_gets_them_in_the_migration(plant, monkeypatch):
    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        with monkeypatch.context() as patch:
            patch.setattr(diagnoses, "_build_summary", lambda record: replace(record, channels=()))
            await plant.run_diagnosis()
        repository = plant.deployment.nodes[0].coordinator.diagnoses.repository
        assert [len(x.channels) async for x in repository.iterate_summaries()] == [0]
        await migrate_keys(plant.deployment.store.data)
        assert [len(x.channels) async for x in repository.iterate_summaries()] == [1]


def test_one_noisy_pulse_does_not_end_the_range_long_before_a_harmful_band(plant):
    plant.effects["first"] = lambda load: np.interp(load, [0.25, 0.5, 0.75, 1], [0, 30, 0, -20])

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(senders=("sender",))
        assert 0.15 < (await plant.get_limit()).high < 0.28


@pytest.mark.parametrize(("dead_zone", "has_joint_probe"), [(0.2, False), (0.1, False), (0.15, True)])
def test_harm_that_starts_later_during_the_diagnosis_gives_no_complete_limit(
    plant, dead_zone, has_joint_probe
):
    plant.effects["first"] = lambda load: 60 * max(load, 0)
    if has_joint_probe:
        plant.loops["sender"]["parameters"]["fan"] = build_parameter()

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        plant.effects["first"] = lambda load: 60 * max(load - dead_zone, 0)
        await plant.run_diagnosis()
        assert (await plant.get_limit()).incomplete_receivers == {"first": "inconclusive"}
        plant.effects["first"] = lambda load: 60 * max(load, 0)
        await plant.run_diagnosis(is_incremental=True)
        limit = await plant.get_limit()
        assert limit.high < 0.05 and limit.is_complete


@pytest.mark.parametrize("sign", [1, -1])
def test_harm_that_starts_slightly_later_during_the_diagnosis_narrows_the_limit(plant, sign):
    plant.effects["first"] = lambda load: 200 * max(sign * load - 0.3, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        plant.effects["first"] = lambda load: 200 * max(sign * load - 0.34, 0)
        await plant.run_diagnosis()
        limit = await plant.get_limit()
        assert limit.is_complete
        assert 0.25 < (limit.high if sign > 0 else -limit.low) <= 0.3 + 2.5 / 200


def test_harm_that_starts_earlier_in_a_later_sweep_outdates_the_limit(plant):
    plant.effects["first"] = lambda load: 60 * max(load - 0.15, 0)

    @plant.run_script
    async def run_test():
        await plant.remove_harm()
        await plant.run_sweep()
        assert ((await plant.get_limit()).is_outdated, await plant.list_alerts()) == (False, [])
        plant.effects["first"] = lambda load: 60 * max(load, 0)
        await plant.run_sweep()
        assert ((await plant.get_limit()).is_outdated, await plant.list_alerts()) == (True, FIRST_ALERT)


@pytest.mark.parametrize("compute_shape", [lambda x: max(x, 0), lambda x: x > 0.5], ids=["linear", "step"])
def test_slightly_smaller_gain_during_the_diagnosis_leaves_a_safe_limit_complete(plant, compute_shape):
    plant.effects["first"] = lambda load: 60 * compute_shape(load)
    plant.loops["sender"]["parameters"]["fan"] = build_parameter()

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        plant.effects["first"] = lambda load: 51 * compute_shape(load)
        await plant.run_diagnosis()
        limit = await plant.get_limit()
        assert (limit.is_complete, limit.is_outdated) == (True, False)
        assert 60 * compute_shape(limit.high) < 2.5


def test_gain_that_varies_by_a_twentieth_leaves_the_limit_of_a_dead_zone_current(plant):
    plant.effects["first"] = lambda load: 300 * max(load - 0.4, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.effects["first"] = lambda load: 318 * max(load - 0.4, 0)
        await plant.run_sweep()
        limit = await plant.get_limit()
        assert (limit.is_complete, limit.is_outdated) == (True, False)


def test_small_interaction_leaves_the_limits_complete(plant):
    plant.loops["sender"]["parameters"]["fan"] = build_parameter()
    plant.effects["first"] = lambda load: max(load - 0.5, 0) * (120 + 18 * max(plant.values.get("fan", 0), 0))

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        limit = await plant.get_limit()
        assert (limit.is_complete, limit.is_outdated) == (True, False)


@pytest.mark.parametrize("dead_zone", [0.3, 0.875])
def test_actuator_that_stops_short_on_the_other_side_leaves_the_limit_complete(plant, dead_zone):
    plant.effects["first"] = lambda load: 100 * max(load - dead_zone, 0) / (1 - dead_zone)
    plant.has_readback, plant.min_load = True, -0.9

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert (await plant.get_pair("first")).verdict.amplitude < 1
        await plant.run_diagnosis()
        limit = await plant.get_limit()
        assert (limit.incomplete_receivers, limit.is_outdated) == ({}, False)


def test_verdict_of_a_lower_amplitude_gives_no_complete_limit(plant):
    plant.effects["first"] = lambda load: 40 * max(-load, 0)
    plant.loops["first"]["channels"].append(build_channel("latency") | {"max": 160})
    plant.channel_effects["latency"] = lambda load: 250 * max(load - 0.6, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        assert (await plant.get_pair("first")).verdict.amplitude == 0.5
        del plant.loops["first"]["channels"][1]["max"]
        await plant.apply_fleet()
        await plant.send_request(lambda node: node.amplitudes.reset_amplitude("sender", "operator", ""))
        await plant.run_diagnosis()
        assert (await plant.get_limit()).incomplete_receivers["first"] == "undecided"
        await plant.run_sweep()
        await plant.run_diagnosis(is_incremental=True)
        limit = await plant.get_limit()
        assert limit.is_complete and limit.high < 0.62


def test_diagnosis_that_violates_a_guardrail_replaces_a_wider_range(plant):
    plant.effects["first"] = lambda load: 200 * max(load - 0.8, 0)
    plant.effects["second"] = lambda load: -50 * max(load, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis(senders=("sender",))
        assert (await plant.get_limit()).high > 0.7
        plant.get_channel("second")["min"] = 70
        await plant.apply_fleet()
        await plant.run_diagnosis(senders=("sender",))
        assert (await plant.get_limit()).high <= 0.5


def test_inconclusive_diagnosis_replaces_a_range_that_it_refutes(plant):
    plant.effects["first"] = lambda load: 200 * max(load - 0.7, 0)

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        await plant.run_diagnosis()
        plant.effects["first"] = lambda load: 25 * max(load, 0)
        await plant.run_diagnosis()
        limit = await plant.get_limit()
        assert (limit.high < 0.15, limit.is_complete) == (True, False)


@pytest.mark.parametrize("is_excluded", [False, True])
def test_strong_neighbor_that_cannot_hold_leaves_the_limit_incomplete(plant, is_excluded):
    plant.loops["upstream"] = {"id": "upstream", "resources": ["r"], "parameters": {"fan": build_parameter()}}
    plant.effects["first"] = lambda _: (
        60 * max(plant.values.get("load", 0) - 0.3, 0) + 60 * plant.values.get("fan", 0)
    )

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        if is_excluded:
            policy = SweepPolicy(excluded_loops=("upstream",))
            await plant.send_request(lambda node: node.sweeps.set_policy(policy))
        await plant.run_diagnosis(senders=("sender",))
        assert (await plant.get_limit()).incomplete_receivers == (
            {"first": "inconclusive"} if is_excluded else {}
        )
