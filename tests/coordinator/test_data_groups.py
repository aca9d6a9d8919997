"""Sweeps on a control store and several data groups."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness
from vantra.coordinator.analysis import detector_service
from vantra.coordinator.maps.head_relay import BYPASS_SECONDS
from vantra.fleet.model import Channel
from vantra.protocol.sweeps import SweepPolicy, SweepState
from vantra.protocol.verdicts import UndecidedReason
from vantra.simulation.virtual.store import StoreClient
from vantra.store.fleets import FLEET_HEAD_KEY, FleetRepository
from vantra.store.interface import Put
from vantra.store.placement import compute_group_index, is_group_key
from vantra.store.receiver_states import decode_state
from vantra.store.receivers import COUPLING_HEAD_KEY, DEMAND_PREFIX, ReceiverRepository

GROUP_COUNT = 4


@pytest.fixture
def harness():
    assert compute_group_index("b", GROUP_COUNT) not in {compute_group_index(x, GROUP_COUNT) for x in "ac"}
    return SweepHarness(node_count=3, group_count=GROUP_COUNT)


def get_group(harness, receiver):
    return harness.store.groups[compute_group_index(receiver, GROUP_COUNT)]


async def set_group_outage(harness, receiver, is_down):
    for member in get_group(harness, receiver).members:
        await (harness.start_fault if is_down else harness.end_fault)("crash", "store", member.id)


async def load_round_id(harness, receiver):
    state = (await ReceiverRepository(get_group(harness, receiver).data).load_receiver(receiver)).state
    return state.last_round_id


def count_events(harness, name):
    return sum(node.coordinator.statistics.counters[name] for node in harness.nodes)


def test_control_store_gets_no_key_of_a_receiver(harness):
    @harness.run_script
    async def run_test():
        sweep = await harness.finish_sweep()
        await harness.assert_complete_map()
        assert len(await harness.read_pairs(sweep_id=sweep.id)) == 6
        assert not [x.key for x in (await harness.store.data.get_range("")).entries if is_group_key(x.key)]
        for group in harness.store.groups:
            assert len((await group.data.get_range("fence/")).entries) <= 2
        await harness.wait_for_screens(harness.event_loop.now + DAY)
        await asyncio.sleep(HOUR)
        for group in harness.store.groups:
            assert not (await group.data.get_range("report/")).entries


def test_outage_of_a_group_delays_only_its_own_saves_and_loses_no_hold(harness):
    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_until(lambda: count_events(harness, "leases_granted"), "a grant", DAY)
        [round_id] = harness.nodes[0].coordinator.rounds.rounds
        await set_group_outage(harness, "b", True)
        await asyncio.sleep(3 * HOUR)
        assert count_events(harness, "leases_granted") == count_events(harness, "leases_completed") > 1
        assert [await load_round_id(harness, x) == round_id for x in "abc"] == [True, False, True]
        await set_group_outage(harness, "b", False)
        await harness.wait_until(lambda: count_events(harness, "observations_analyzed") == 3, "the save")
        assert await load_round_id(harness, "b") == round_id
        assert not (await harness.finish_sweep(sweep)).progress.voids
        await harness.assert_complete_map()


@pytest.mark.parametrize("action", ["stop", "pause", "guardrail"])
def test_push_ends_during_the_outage_of_a_group(harness, action):
    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_until(lambda: harness.nodes[0].coordinator.rounds.rounds, "a round", DAY)
        await set_group_outage(harness, "b", True)
        await harness.wait_for_push("a")
        if action == "stop":
            await harness.call_service("stops.create_stop", (), "test", "operator")
        elif action == "pause":
            await harness.call_service("sweeps.pause_sweep")
        else:  # For a new unit, the activation also reads the receiver's state.
            fleet, channels = harness.initial_fleet, (Channel("draw", unit="kW", max=1e6),)
            loops = tuple(replace(x, channels=channels) if x.id == "b" else x for x in fleet.loops)
            await harness.call_service("fleets.apply_fleet", replace(fleet, loops=loops))
            await harness.wait_until(lambda: harness.nodes[0].coordinator.fleets.version > 1, "it", HOUR)
            return
        await harness.wait_until(
            lambda: {harness.plant.get_mode(x) for x in "abc"} == {"optimize"}, "the end of the holds", 60
        )


def test_delayed_save_of_a_cancelled_sweep_is_refused(harness, monkeypatch):
    """The save is repeated without the compare of the state, so that only its fence can refuse it."""
    commit, is_released, results = StoreClient.commit, asyncio.Event(), []

    async def delay_first_save(client, compares, operations):
        if not results and any(x.key.startswith("report/") and isinstance(x, Put) for x in operations):
            results.append("delayed")
            await is_released.wait()
            fences = [x for x in compares if x.key.startswith("fence/")]
            results.append(await commit(client, fences, operations))
            return results[-1]
        return await commit(client, compares, operations)

    monkeypatch.setattr(StoreClient, "commit", delay_first_save)

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_until(lambda: results, "a save", DAY)
        await harness.finish_sweep(await harness.call_service("sweeps.cancel_sweep"))
        is_released.set()
        await asyncio.sleep(60)
        assert results == ["delayed", None]


def test_reconciliation_between_the_reads_of_state_and_head_repeats_them(harness, monkeypatch):
    load_receivers, is_released, layouts = ReceiverRepository.load_encoded_receivers, asyncio.Event(), []
    analyze_stored_hold, delayed_ids = detector_service.analyze_stored_hold, []

    async def delay_first_read(repository, receiver_ids):
        states = await load_receivers(repository, receiver_ids)
        if receiver_ids == ["b"] and count_events(harness, "analyses_started") and not delayed_ids:
            delayed_ids.extend(receiver_ids)
            await is_released.wait()
        return states

    def record_layout(state, observation, context, detector):
        if observation.loop == "b":
            layouts.append((decode_state(state).open_senders, context.current_topology.list_senders("b")))
        return analyze_stored_hold(state, observation, context, detector)

    monkeypatch.setattr(ReceiverRepository, "load_encoded_receivers", delay_first_read)
    monkeypatch.setattr(detector_service, "analyze_stored_hold", record_layout)

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_until(lambda: delayed_ids, "an analysis", DAY)
        fleet = harness.initial_fleet
        await harness.call_service("fleets.apply_fleet", replace(fleet, loops=fleet.loops[:2]))
        while (await FleetRepository(harness.store.data).load_head())[0].reconciled_version < 2:
            await asyncio.sleep(0.1)
        is_released.set()
        await harness.wait_until(lambda: layouts, "the detector")
        assert layouts == [(("a",), ["a"])]


def test_replaced_leader_writes_to_no_group(harness):
    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        [old] = [node for node in harness.nodes if node.coordinator.is_leader]
        fence = old.coordinator.election.leadership.fence
        assert all(await harness.send_request(old, lambda x: x.receivers.write_demand_barrier(fence)))
        await harness.start_fault("pause", "coordinator", old.id)
        await asyncio.sleep(HOUR)
        await harness.end_fault("pause", "coordinator", old.id)
        for receiver in "ab":
            puts = [Put(DEMAND_PREFIX + receiver, b"")]
            assert await harness.send_request(old, lambda x, y=puts: x.store.commit([fence], y)) is None


def test_cancellation_frees_space_in_a_full_group(harness):
    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_for_push("a")
        group = get_group(harness, "b")
        group.is_full = True
        sweep = await harness.call_service("sweeps.cancel_sweep")
        await asyncio.sleep(HOUR)
        assert [bool(await get_group(harness, x).data.get(DEMAND_PREFIX + x)) for x in "ab"] == [True, False]
        group.is_full = False
        assert (await harness.finish_sweep(sweep)).state is SweepState.CANCELLED
        assert list((await harness.read_reasons()).values()) == [UndecidedReason.SWEEP_CANCELLED] * 6


def test_after_critical_grants_one_node_reads_the_heads_for_all_until_it_fails(harness, monkeypatch):
    get_many, reader_names = StoreClient.get_many, []

    async def record_read(client, keys, *, revision=0):
        if keys == [FLEET_HEAD_KEY, COUPLING_HEAD_KEY]:
            reader_names.append(client._process.name)
        return await get_many(client, keys, revision=revision)

    monkeypatch.setattr(StoreClient, "get_many", record_read)

    def record_critical_grants():
        for node in harness.nodes:
            node.coordinator.leases._record_grant(seconds=10.0)

    async def read_couplings(nodes):
        reader_names.clear()
        reads = (harness.send_request(x, lambda node: node.maps.get_loop_couplings("a")) for x in nodes)
        assert [[y.receiver for y in x.outgoing] for x in await asyncio.gather(*reads)] == [["b"]] * len(
            nodes
        )
        return set(reader_names)

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        assert len(await read_couplings(harness.nodes)) == 3
        record_critical_grants()
        [relay_name] = await read_couplings(harness.nodes)
        await harness.start_fault("pause", "coordinator", relay_name)
        others, started_at = [x for x in harness.nodes if x.id != relay_name], harness.event_loop.now
        assert await read_couplings(others) == {x.id for x in others}
        assert harness.event_loop.now - started_at < BYPASS_SECONDS
        await asyncio.sleep(HOUR)
        assert len(await read_couplings(others)) == 2
        record_critical_grants()
        assert len(await read_couplings(others)) == 1


@pytest.mark.parametrize("has_outage", [False, True])
def test_lowered_budget_ends_the_holds_of_a_running_round(harness, has_outage):
    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_until(lambda: harness.plant.get_mode("a") == "hold", "a hold", DAY)
        if has_outage:
            await set_group_outage(harness, "b", True)
        await harness.call_service("sweeps.set_policy", SweepPolicy(weekly_hold_budget_seconds=60))
        await asyncio.sleep(60)
        await harness.assert_no_holds(HOUR)
