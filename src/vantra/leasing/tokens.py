"""Fencing tokens. A token is the store revision of its grant plus the offset of its epoch.

An epoch starts at the Unix time multiplied by `TOKENS_PER_SECOND`, which exceeds the rate at which
the store creates revisions. So a later epoch starts above every token of an earlier one, also if
the store has no record of that epoch, as when one backup is restored twice. Should the wall clock
be wrong, the senders' own highest tokens raise the offset before their resources are free.
"""

import msgspec

# Keeps tokens at 15 digits, which JSON clients and spreadsheets read exactly.
TOKENS_PER_SECOND = 100_000
# A reported token may be this far ahead of its epoch: a wall clock that is 100 years behind.
MAX_TOKEN_LEAD = 100 * 365 * 86_400 * TOKENS_PER_SECOND


class Epoch(msgspec.Struct, frozen=True):
    id: int  # Lower than every token of the epoch.
    token_offset: int


def create_epoch(unix_time: float, store_revision: int, highest_token: int = -1) -> Epoch:
    """Return an epoch whose tokens exceed `highest_token`, for grants after `store_revision`."""
    epoch_id = int(unix_time * TOKENS_PER_SECOND)
    if epoch_id <= highest_token:
        raise ValueError(
            f"unix_time={unix_time:.0f} is not after the time of the last token "
            f"({highest_token / TOKENS_PER_SECOND:.0f}); correct the system clock"
        )
    return Epoch(epoch_id, epoch_id - store_revision)


def raise_token_offset(epoch: Epoch, reported_token: int, store_revision: int) -> Epoch:
    """Return `epoch`, changed so that grants after `store_revision` exceed `reported_token`."""
    if reported_token > epoch.id + MAX_TOKEN_LEAD:
        raise ValueError(f"highest_token={reported_token} is too far above epoch={epoch.id}")
    return Epoch(epoch.id, max(epoch.token_offset, reported_token - store_revision))
