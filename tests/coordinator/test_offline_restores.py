"""Restores of an offline backup, in which the control store and the data groups have different ages."""

import asyncio

from msgspec.structs import replace

from tests.coordinator.sweep_harness import SweepHarness
from vantra.store.placement import is_group_key


async def restore_mixed_backup(harness, control_snapshot, group_snapshot):
    entries = [x for x in control_snapshot.entries if not is_group_key(x.key)]
    entries += (x for x in group_snapshot.entries if is_group_key(x.key))
    await harness.restore_backup(replace(control_snapshot, entries=entries))
    await asyncio.sleep(900)
    await harness.call_service("restores.confirm_restore", 1, "test", "test", include_restarted=True)


def test_next_sweep_measures_every_pair_after_a_restore_from_stale_groups():
    harness = SweepHarness(node_count=3, group_count=2)

    @harness.run_script
    async def run_test():
        snapshots = []
        for _ in range(2):
            await harness.finish_sweep()
            snapshots.append(await harness.take_snapshot())
        await restore_mixed_backup(harness, snapshots[1], snapshots[0])
        sweep = await harness.finish_sweep()
        await harness.assert_complete_map()
        assert all(x.decided_at > sweep.started_at for x in (await harness.read_verdicts()).values())
