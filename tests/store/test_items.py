from contextlib import suppress

import pytest
from msgspec.structs import replace

from vantra.store.interface import Compare, StoreUnavailableError
from vantra.store.items import BundleName, BundleWrite, ItemStore, build_bundle, compute_digest

LARGE_ITEM = bytes(1_000_000)


def write_bundle(store, bundle, revision, base=None):
    (is_complete,) = store.write_bundles(
        [BundleWrite(bundle, Compare("guard", revision), base.root if base else b"")]
    )
    return is_complete


def read_bundle(store, bundle):
    return store.read_bundles([BundleName(bundle.key, bundle.root)])[0]


def count_file_bytes(path):
    return sum(x.stat().st_size for x in path.parent.iterdir())


def test_write_may_omit_only_items_that_the_store_has():
    store, first, second = ItemStore(), build_bundle("k", [b"a", b"b"]), build_bundle("k", [b"b", b"c", b"b"])
    difference = replace(second, items={compute_digest(b"c"): b"c"})
    assert not write_bundle(store, difference, 1, first)
    assert store.list_records() == []
    assert write_bundle(store, first, 0)
    assert write_bundle(store, difference, 1, first)
    assert read_bundle(store, second).list_items() == [b"b", b"c", b"b"]
    assert read_bundle(store, first) == first


def test_write_deletes_only_bundles_that_can_no_longer_be_published():
    store = ItemStore()
    first, winner, loser, third = (build_bundle("k", [b"shared", bytes([index])]) for index in range(4))
    write_bundle(store, first, 0)
    write_bundle(store, winner, 5, first)
    write_bundle(store, loser, 5, first)
    assert all(read_bundle(store, x) for x in (first, winner, loser))
    write_bundle(store, third, 9, winner)
    assert [read_bundle(store, x) for x in (first, winner, loser, third)] == [None, winner, None, third]
    write_bundle(store, loser, 5, first)  # Delayed in the network.
    assert [read_bundle(store, x) for x in (winner, third)] == [winner, third]


def test_workers_share_the_file_and_deleted_items_return_their_space(tmp_path):
    path, bundle = tmp_path / "items.sqlite", build_bundle("k", [LARGE_ITEM])
    writer, reader = ItemStore(path), ItemStore(path)
    write_bundle(writer, bundle, 0)
    assert reader.read_bundles([BundleName("k"), BundleName("other")]) == [bundle, None]
    reader.delete_bundles(reader.list_records())
    while reader.release_free_pages(100):
        pass
    assert read_bundle(writer, bundle) is None
    writer.close()
    reader.close()
    assert count_file_bytes(path) < len(LARGE_ITEM) / 10


def test_corrupt_file_is_replaced_for_every_worker(tmp_path):
    path, bundle = tmp_path / "items.sqlite", build_bundle("k", [b"a"])
    path.write_bytes(b"not a database" * 100)
    first, second = ItemStore(path), ItemStore(path)
    with pytest.raises(StoreUnavailableError, match="not a database"):
        write_bundle(first, bundle, 0)
    write_bundle(first, bundle, 0)
    assert read_bundle(second, bundle) == bundle
    for file in tmp_path.iterdir():
        file.unlink()
    assert read_bundle(first, bundle) is None
    write_bundle(first, bundle, 0)
    assert read_bundle(second, bundle) == bundle


def test_store_recovers_from_a_flipped_bit_anywhere(tmp_path):
    """Each call fails only with a `StoreError`, and a repair restores every bundle."""
    path, bundles = tmp_path / "items.sqlite", [build_bundle(key, [b"shared", key.encode()]) for key in "ab"]
    writes = [BundleWrite(bundle, Compare("guard", 2**24)) for bundle in bundles]
    original = ItemStore(path)
    original.write_bundles(writes)
    original.close()
    data = path.read_bytes()
    for offset in (offset for offset, byte in enumerate(data) if byte or offset < 100):
        for file in tmp_path.iterdir():
            file.unlink()
        mask = 1 << offset % 8 if offset % 2 else 16  # Bit 4 turns a 4-byte integer into a blob.
        path.write_bytes(data[:offset] + bytes([data[offset] ^ mask]) + data[offset + 1 :])
        store = ItemStore(path)
        for _ in range(3):
            with suppress(StoreUnavailableError):
                store.write_bundles(writes[:1])
            with suppress(StoreUnavailableError):
                store.read_bundles([BundleName(record.key) for record in store.list_records()])
                store.write_bundles([x for x in writes if not read_bundle(store, x.bundle)])
        assert [read_bundle(store, bundle) for bundle in bundles] == bundles, offset
        store.close()
