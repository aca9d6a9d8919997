"""A delayed request of a shared cancellation closes no pair of the next sweep."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import HOUR, SweepHarness
from vantra.coordinator.sweeps import batch_sharing
from vantra.coordinator.sweeps.receiver_changes import ReceiverChanges
from vantra.protocol.sweeps import SweepState
from vantra.store.sweeps import SweepRepository


@pytest.mark.parametrize("group_count", [0, 2])
def test_delayed_request_closes_no_pair_that_nodes_open_during_an_election(monkeypatch, group_count):
    harness = SweepHarness(node_count=3, group_count=group_count)
    handle_abandonment, save_control = ReceiverChanges._handle_abandonment, SweepRepository.save_control
    requests, is_cancelled = [], asyncio.Event()

    async def record_request(changes, request):
        requests.append(request)
        return await handle_abandonment(changes, request)

    async def signal_cancellation(repository, control, *arguments):
        try:
            return await save_control(repository, control, *arguments)
        finally:  # The watch of the record may cancel the step before the response arrives.
            if control.sweep and control.sweep.state is SweepState.CANCELLED:
                is_cancelled.set()

    monkeypatch.setattr(batch_sharing, "MIN_SHARED_COUNT", 1)
    monkeypatch.setattr(ReceiverChanges, "_handle_abandonment", record_request)
    monkeypatch.setattr(SweepRepository, "save_control", signal_cancellation)

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_for_push("a")
        [leader] = [x for x in harness.nodes if x.coordinator.is_leader]
        other = next(x for x in harness.nodes if x is not leader)
        call_method = leader.coordinator.peers.call_method
        monkeypatch.setattr(  # The request goes to `other`, whose client then has its fences.
            leader.coordinator.peers,
            "call_method",
            lambda name, method, *x: call_method(
                other.id if method.name == "abandon_pairs" else name, method, *x
            ),
        )
        await harness.call_service("sweeps.cancel_sweep")
        await asyncio.wait_for(is_cancelled.wait(), HOUR)
        await harness.start_fault("crash", "coordinator", leader.id)
        sweep = await harness.send_request(other, lambda x: x.sweeps.start_sweep("test"))
        await asyncio.sleep(1)
        assert not any(x.coordinator.is_leader for x in harness.nodes if x is not leader)
        assert (await harness.send_request(other, lambda x: x.maps.get_coverage())).open_count == 6
        await harness.send_request(other, lambda x: handle_abandonment(x.receiver_changes, requests[0]))
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
