"""Evidence has two copies outside etcd, and its loss costs measurements but no budget."""

import asyncio
from collections import Counter
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
from vantra.detection.evidence import decode_evidence
from vantra.simulation.virtual.node_host import SIMULATED_TIMING
from vantra.store.interface import StoreUnavailableError
from vantra.store.items import BundleName
from vantra.store.receiver_states import ROOT_PREFIX, get_root_key

LOOP_IDS = "abcdef"


@pytest.fixture
def harness():
    # With short holds, each receiver needs the readings of several.
    return SweepHarness([build_loop(x) for x in LOOP_IDS], node_count=3, max_hold_seconds=600)


async def load_states(harness):
    return {x.receiver: x.state for x in await harness.call_service("receivers.load_receivers", LOOP_IDS)}


async def pause_with_readings(harness):
    """Start a sweep, and pause it while receivers have readings."""
    sweep = await harness.start_sweep()
    while not any(x and x.hold_evidence for x in (await load_states(harness)).values()):
        await asyncio.sleep(30)
    await harness.call_service("sweeps.pause_sweep")
    await asyncio.sleep(600)
    assert any(x.hold_evidence for x in (await load_states(harness)).values())
    return sweep


async def list_holders(harness):
    """Return, by receiver, the ids of the nodes that have its current evidence."""
    return {
        x.key.removeprefix(ROOT_PREFIX): {
            node.id for node in harness.nodes if node.item_store.read_bundles([BundleName(x.key, x.value)])[0]
        }
        for x in (await harness.store.data.get_range(ROOT_PREFIX)).entries
    }


async def finish_paused_sweep(harness):
    await harness.finish_sweep(await harness.call_service("sweeps.resume_sweep"))
    await harness.assert_complete_map()


def test_receiver_is_analyzed_on_the_first_of_its_two_nodes_and_garbage_is_deleted(harness):
    @harness.run_script
    async def run_test():
        await pause_with_readings(harness)
        rankings = {x: harness.nodes[0].coordinator.peers.rank_nodes(get_root_key(x)) for x in LOOP_IDS}
        assert await list_holders(harness) == {x: set(nodes[:2]) for x, nodes in rankings.items()}
        states = await load_states(harness)
        expected = Counter(rankings[x][0] for x, state in states.items() if state.last_round_id > 0)
        counts = {x.id: x.coordinator.statistics.counters["detector_runs"] for x in harness.nodes}
        assert Counter(counts) == expected
        await finish_paused_sweep(harness)
        await harness.wait_for_screens(harness.event_loop.now + 24 * HOUR)
        await asyncio.sleep(HOUR)
        writes = [x for node in harness.nodes for x in node.item_store.export_bundles()]
        assert Counter(x.bundle.key for x in writes) == {get_root_key(x): 2 for x in LOOP_IDS}
        assert {len(x.bundle.items) for x in writes} == {1}


def test_nodes_that_lose_their_disks_in_turn_cost_no_evidence(harness):
    @harness.run_script
    async def run_test():
        await pause_with_readings(harness)
        states, holders = await load_states(harness), await list_holders(harness)
        for node in harness.nodes:
            await harness.start_fault("crash", "coordinator", node.id)
            node.erase_disk()
            assert await load_states(harness) == states
            await harness.end_fault("crash", "coordinator", node.id)
            await asyncio.sleep(HOUR)
            assert await list_holders(harness) == holders
        await finish_paused_sweep(harness)


def test_damaged_copy_is_not_used(harness):
    @harness.run_script
    async def run_test():
        await pause_with_readings(harness)
        states, node = await load_states(harness), harness.nodes[0]
        writes = node.item_store.export_bundles()
        node.erase_disk()
        node.item_store.write_bundles(
            [
                replace(x, bundle=replace(x.bundle, items=dict.fromkeys(x.bundle.items, b"\x80")))
                for x in writes
            ]
        )
        stored = await harness.send_request(node, lambda x: x.receivers.load_receivers(LOOP_IDS))
        assert {x.receiver: x.state for x in stored} == states


def test_damaged_copy_is_repaired_although_nobody_reads_it(harness):
    @harness.run_script
    async def run_test():
        await pause_with_readings(harness)
        states, node = await load_states(harness), harness.nodes[0]
        with node.item_store._open_transaction("BEGIN") as connection:
            connection.execute("UPDATE items SET data = x'80'")
        await asyncio.sleep(HOUR)
        harness.nodes[1].erase_disk()
        assert await load_states(harness) == states


def test_saves_wait_one_heartbeat_in_all_for_a_paused_node_and_have_two_copies(harness):
    async def save_states(node):
        for stored in stored_receivers:
            state = replace(stored.state, hold_evidence=(*stored.state.hold_evidence, b"new"))
            assert await node.receivers.save_receiver(stored, state, None)

    stored_receivers = []

    @harness.run_script
    async def run_test():
        await pause_with_readings(harness)
        stored_receivers.extend(await harness.call_service("receivers.load_receivers", LOOP_IDS))
        await harness.start_fault("pause", "coordinator", harness.nodes[0].id)
        start_time = harness.event_loop.now
        await harness.send_request(harness.nodes[1], save_states)
        assert harness.event_loop.now - start_time == pytest.approx(SIMULATED_TIMING.heartbeat_seconds, abs=1)
        assert await list_holders(harness) == {x: {node.id for node in harness.nodes[1:]} for x in LOOP_IDS}


def test_other_nodes_take_over_the_evidence_and_analyses_of_a_failed_node(harness):
    @harness.run_script
    async def run_test():
        await pause_with_readings(harness)
        await harness.start_fault("crash", "coordinator", harness.nodes[0].id)
        harness.nodes[0].erase_disk()
        await asyncio.sleep(HOUR)
        assert await list_holders(harness) == {x: {node.id for node in harness.nodes[1:]} for x in LOOP_IDS}
        await finish_paused_sweep(harness)


@pytest.mark.parametrize("round_count", [1, 2, 3])
def test_loss_of_every_copy_refunds_no_budget_and_the_sweep_completes(harness, round_count):
    def describe_state(state):
        evidence = decode_evidence(state)
        budgets = [pair.false_alarm_budget for pair in evidence.pairs], evidence.false_alarm_pool
        return budgets, state.verdicts, state.open_senders

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        feed = harness.nodes[0].coordinator.rounds
        await harness.wait_until(lambda: max(feed.rounds, default=0) > round_count, "the round", DAY)
        before = await load_states(harness)
        for node in harness.nodes:
            node.erase_disk()
        after = await load_states(harness)
        assert any(x.hold_evidence for x in before.values())
        assert not any(x.hold_evidence for x in after.values())
        assert list(map(describe_state, after.values())) == list(map(describe_state, before.values()))
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()


def test_evidence_on_unreachable_live_nodes_counts_as_lost_only_after_a_timeout(harness, monkeypatch):
    async def refuse_request(*_):
        raise StoreUnavailableError("the API port is blocked")

    async def load_on_isolated_node():
        stored = await harness.send_request(harness.nodes[0], lambda x: x.receivers.load_receivers(LOOP_IDS))
        return {x.receiver: x.state for x in stored}

    @harness.run_script
    async def run_test():
        await pause_with_readings(harness)
        states, transport = await load_states(harness), harness.nodes[0].coordinator.peers._transport
        with monkeypatch.context() as patch:
            patch.setattr(transport, "send_request", refuse_request)
            with pytest.raises(StoreUnavailableError):
                await load_on_isolated_node()
        assert await load_on_isolated_node() == states
        monkeypatch.setattr(transport, "send_request", refuse_request)
        start_time, loaded_states = harness.event_loop.now, None
        while loaded_states is None:
            assert harness.event_loop.now - start_time < 2 * HOUR
            with suppress(StoreUnavailableError):
                loaded_states = await load_on_isolated_node()
        assert [x.verdicts for x in loaded_states.values()] == [x.verdicts for x in states.values()]
