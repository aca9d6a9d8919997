"""A corrupt stored record is the node's error, not the client's."""

from vantra.coordinator.audit import AUDIT_PREFIX
from vantra.store.interface import Put


async def test_corrupt_record_gives_an_internal_error(store, http):
    await store.commit([], [Put(AUDIT_PREFIX + "0", b"\x01\xc1")])
    assert (await http.get("/v1/audit")).status == 500
