"""etcd's transaction rules, checked identically by every back end."""

from collections.abc import Sequence

from vantra.store.interface import MAX_REQUEST_BYTES, MAX_TRANSACTION_OPERATIONS, Compare, Delete, Put


def validate_transaction(compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> None:
    """Raise `ValueError` for a transaction that etcd would reject."""
    if max(len(compares), len(operations)) > MAX_TRANSACTION_OPERATIONS:
        raise ValueError(
            f"transaction has {len(compares)} compares and {len(operations)} operations; "
            f"the limit for each is {MAX_TRANSACTION_OPERATIONS}"
        )
    byte_count = sum(len(compare.key.encode()) for compare in compares)
    put_keys: set[str] = set()
    for operation in operations:
        byte_count += len(operation.key.encode())
        if not operation.key:
            raise ValueError("transaction has an operation with an empty key")
        if isinstance(operation, Put):
            if operation.key in put_keys:
                raise ValueError(f"transaction puts key {operation.key!r} twice")
            put_keys.add(operation.key)
            byte_count += len(operation.value)
    if byte_count > MAX_REQUEST_BYTES:
        raise ValueError(f"transaction has {byte_count} bytes; the limit is {MAX_REQUEST_BYTES}")
    for operation in operations:
        if isinstance(operation, Delete) and (
            operation.key in put_keys
            or (operation.is_prefix and any(key.startswith(operation.key) for key in put_keys))
        ):
            raise ValueError(f"transaction puts a key that it also deletes with {operation!r}")
