"""The requests with which a worker follows the fleet's head."""

from msgspec.structs import replace

from tests.coordinator.map_harness import FLEET, open_nodes, replace_fleet, yield_repeatedly
from vantra.coordinator import fleet_registry


async def test_large_fleet_reads_the_head_only_for_a_new_version(monkeypatch):
    monkeypatch.setattr(fleet_registry, "LARGE_LOOP_COUNT", len(FLEET.loops))
    async with open_nodes() as (writer, follower):
        await yield_repeatedly(500)
        load_head, heads = follower.fleets.repository.load_head, []

        async def record_head():
            heads.append(await load_head())
            return heads[-1]

        monkeypatch.setattr(follower.fleets.repository, "load_head", record_head)
        head, guard = await writer.fleets.repository.load_head()
        revision = await writer.fleets.repository.save_head(replace(head, reconciling_version=1), [guard])
        await yield_repeatedly(500)
        assert (follower.fleets.guard.revision, heads) == (revision, [])
        await replace_fleet(writer, replace(FLEET, loops=FLEET.loops[1:]))
        await yield_repeatedly(500)
        assert follower.fleets.version == heads[0][0].version == 2
