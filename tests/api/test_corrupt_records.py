"""A corrupt stored record is the node's error, not the client's."""

from tests.api.harness import wait_until
from tests.api.test_access import is_refused, issue_through_api
from vantra.store.interface import Put
from vantra.store.sweeps import CONTROL_KEY


async def test_corrupt_record_gives_an_internal_error(store, http):
    await store.commit([], [Put(CONTROL_KEY, b"\x01\xc1")])
    assert (await http.get("/v1/status")).status == 500


async def test_corrupt_revocation_refuses_only_its_subject(server, http, store):
    affected, other = [await issue_through_api(server, "reader", name) for name in ("first", "second")]
    await store.commit([], [Put("revocations/reader/first", b"\x01\xc1")])
    await wait_until(lambda: is_refused(http, affected))
    assert not await is_refused(http, other)
