"""A restore whose control etcd is older than its data groups."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, SweepHarness, build_loop
from vantra.coordinator.sweeps.restored_counters import raise_counters
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore
from vantra.store.placement import is_group_key


@pytest.mark.parametrize("was_running", [False, True])
def test_next_sweep_measures_every_pair_again(was_running):
    harness = SweepHarness([build_loop(x) for x in "abcd"], node_count=3, group_count=2)

    @harness.run_script
    async def run_test():
        first = await harness.start_sweep()
        await (harness.wait_for_push("a") if was_running else harness.finish_sweep(first))
        old = await harness.take_snapshot()
        await harness.finish_sweep(first)
        await harness.wait_for_retests(harness.event_loop.now + DAY)
        last = await harness.finish_sweep()
        new, store = await harness.take_snapshot(), MemoryStore()
        for snapshot in (old, new):
            for entry in snapshot.entries:
                if is_group_key(entry.key) == (snapshot is new):
                    await store.commit([], [Put(entry.key, entry.value)])
        await raise_counters(store)
        await harness.restore_backup(replace(new, entries=(await store.get_range("")).entries))
        await asyncio.sleep(900)
        await harness.call_service("restores.confirm_restore", 1, "test", "checked", include_restarted=True)
        await harness.wait_for_retests(harness.event_loop.now + DAY)
        sweep = await harness.finish_sweep()
        verdicts = (await harness.read_verdicts()).values()
        assert sweep.id > last.id and [x.decided_at > sweep.started_at for x in verdicts] == [True] * 12
