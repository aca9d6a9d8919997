"""All nodes apply a change of lag policies, and only to the states on which it was decided."""

from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra.coordinator.sweeps import batch_sharing
from vantra.detection.evidence import decode_evidence
from vantra.experiment.demand import LagPolicy
from vantra.store.interface import Compare
from vantra.store.receivers import DEMAND_PREFIX

LOOP_IDS = "abcdef"


def test_nodes_share_a_change_and_skip_receivers_that_have_changed_since(monkeypatch):
    monkeypatch.setattr(batch_sharing, "MIN_SHARED_COUNT", 1)
    monkeypatch.setattr(batch_sharing, "BATCH_SIZE", 1)
    harness = SweepHarness([build_loop(x) for x in LOOP_IDS], node_count=3)
    policies = {"power_feed": LagPolicy(True, True)}

    async def share_changes(node):
        entries = await node.store.get_many([DEMAND_PREFIX + x for x in LOOP_IDS])
        revisions = {x: entry.revision for x, entry in zip(LOOP_IDS, entries, strict=True)} | {"f": 1}
        arguments = 1, dict.fromkeys(LOOP_IDS, policies), revisions, False, 0.0, Compare("absent", 0)
        assert await node.policy_updates.share_changes(*arguments) == ["f"]
        for stored in await node.receivers.load_receivers(list(LOOP_IDS)):
            has_policy = (
                decode_evidence(stored.state).lag_policies.get("power_feed") == policies["power_feed"]
            )
            assert has_policy == (stored.receiver != "f")
        # A delayed copy of the requests changes nothing.
        assert await node.policy_updates.share_changes(*arguments) == list(LOOP_IDS)

    async def run_script():
        await harness.finish_sweep()
        await harness.assert_complete_map()
        await harness.retry_request(share_changes)

    harness.run_script(run_script)
