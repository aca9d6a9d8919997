"""All nodes close the open pairs of a cancelled sweep."""

from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra.coordinator.sweeps import batch_sharing
from vantra.coordinator.sweeps.receiver_changes import ReceiverChanges
from vantra.protocol.sweeps import SweepState

LOOP_IDS = list("abcdef")


def test_nodes_share_a_cancellation_and_a_delayed_request_spares_the_next_sweep(monkeypatch):
    for name in ("MIN_SHARED_COUNT", "BATCH_SIZE", "REQUESTS_PER_NODE"):
        monkeypatch.setattr(batch_sharing, name, 1)
    handle_request, requests = ReceiverChanges._handle_abandonment, []

    async def fail_first_request(changes, request):
        requests.append((changes, request))
        return await handle_request(changes, request) if len(requests) > 1 else []

    monkeypatch.setattr(ReceiverChanges, "_handle_abandonment", fail_first_request)
    harness = SweepHarness([build_loop(x) for x in LOOP_IDS], node_count=3)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        await harness.call_service("sweeps.cancel_sweep")
        sweep = await harness.finish_sweep(sweep)
        assert sweep.state is SweepState.CANCELLED
        states = await harness.call_service("receivers.load_map_states", LOOP_IDS)
        assert [(x.open_senders, len(x.undecided)) for x in states] == [((), 5)] * len(LOOP_IDS)
        assert len({changes for changes, _ in requests}) == 3

        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        for changes, request in requests:
            assert await harness.retry_request(lambda _, x=changes, y=request: handle_request(x, y)) == []
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
