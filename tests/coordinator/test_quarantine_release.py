"""An operator's release frees only the quarantine that it was meant for."""

import pytest

from tests.coordinator.scripted_cluster import run_on_cluster
from tests.coordinator.test_leases import connect_senders, start_push
from vantra.protocol.sweeps import ConflictError


@run_on_cluster
async def test_release_with_an_earlier_token_leaves_a_later_quarantine(cluster):
    sender, _ = await connect_senders(cluster)
    _, grant = await start_push(cluster, sender, "a")
    await cluster.sleep_until(grant.expires_at + 300)
    quarantines = cluster.nodes[2].quarantines
    with pytest.raises(ConflictError, match=f"token={grant.token}"):
        await quarantines.release_quarantine("a", "operator", "checked", grant.token - 1)
    assert [x.token for x in await quarantines.list_quarantines()] == [grant.token]
    await quarantines.release_quarantine("a", "operator", "checked", grant.token)
    assert await quarantines.list_quarantines() == []
