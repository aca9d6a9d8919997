"""Leave a running sweep plannable for a release of format 1, when the last upgraded node stops.

That release ignores the demands of a later one. A retest of one pair makes its leader write all tests and the
demand of that receiver again, in its own layout. The receiver's other pairs keep their budgets.
It also has to measure the receiver's lag again, which it does only while that loop pushes for an open pair.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress

from msgspec.structs import replace

from vantra.cluster.config import NodeConfig
from vantra.coordinator.membership.election import NODE_PREFIX, Heartbeat
from vantra.planning.sweeps.scope import merge_scopes
from vantra.protocol.sweeps import PairScope, Sweep
from vantra.store.batching import BATCH_SIZE
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.format import FORMAT_VERSION, has_current_format
from vantra.store.interface import Store, StoreError
from vantra.store.mirror import load_prefix, load_readable
from vantra.store.pair_codes import DECODED_PAIR_CODES
from vantra.store.receiver_states import ROOT_PREFIX
from vantra.store.receivers import DEMAND_PREFIX, ReceiverRepository
from vantra.store.sweeps import SweepRepository

TIMEOUT_SECONDS = 10.0  # A node without a quorum must still stop.

logger = logging.getLogger(__name__)


async def prepare_rollback(config: NodeConfig) -> None:
    """Call it after the node's workers have exited, because an upgraded leader would run the retest."""
    store = config.open_store()
    try:
        with suppress(StoreError, StoredFormatError, TimeoutError):
            async with asyncio.timeout(TIMEOUT_SECONDS):
                if not await has_current_format(store):
                    await request_rollback_retest(store, config.name)
    finally:
        await store.close()


async def request_rollback_retest(store: Store, node_name: str) -> None:
    heartbeats = (await load_readable(store, NODE_PREFIX, Codec(Heartbeat).decode)).values()
    versions = [heartbeat.format_version for heartbeat in heartbeats if heartbeat.node_name != node_name]
    if not versions or max(versions) >= FORMAT_VERSION:
        return
    repository = SweepRepository(store)
    while True:
        control, guard = await repository.load_control()
        sweep = control.active_sweep
        if not (sweep and control.is_opened and (pairs := await _select_pairs(store, sweep))):
            return
        control = replace(control, pending_scope=merge_scopes(control.pending_scope, PairScope(pairs=pairs)))
        if await repository.save_control(control, [guard]):
            logger.info("only nodes of an earlier release remain; %d pairs will be retested", len(pairs))
            return


async def _select_pairs(store: Store, sweep: Sweep) -> tuple[tuple[str, str], ...]:
    """Return one open pair of each receiver that an upgraded node saved last, together with its root."""
    roots, demands = [
        {(x.key.removeprefix(prefix), x.revision) for x in (await load_prefix(store, prefix)).entries}
        for prefix in (ROOT_PREFIX, DEMAND_PREFIX)
    ]
    upgraded = {name for name, _ in roots & demands}
    receivers, codes = sorted(name for name, _ in demands), dict[str, dict[str, int]]()
    for start in range(0, len(receivers), BATCH_SIZE):
        batch = receivers[start : start + BATCH_SIZE]
        codes.update(zip(batch, await ReceiverRepository(store).load_pair_codes(batch), strict=True))
    open_senders = {x: [y for y, code in codes[x].items() if DECODED_PAIR_CODES[code][1]] for x in codes}
    pairs = [(sender, x) for x in sorted(upgraded) for sender in open_senders[x][:1]]
    if sweep.kind == "full":  # A retest pushes no loop outside its scope.
        pushing = {sender for senders in open_senders.values() for sender in senders}
        pairs += _select_lag_pairs([receiver for _, receiver in pairs], codes, pushing, upgraded)
    return tuple(pairs)


def _select_lag_pairs(
    loop_ids: list[str], codes: Mapping[str, Mapping[str, int]], pushing: set[str], upgraded: Collection[str]
) -> list[tuple[str, str]]:
    """Return a pair for each of `loop_ids` that is not `pushing`, and for each loop that these pairs add."""
    receivers: dict[str, list[str]] = defaultdict(list)  # By sender, without its undecided pairs.
    for receiver, sender_codes in codes.items():
        for sender, code in sender_codes.items():
            if DECODED_PAIR_CODES[code][2] is None:
                receivers[sender].append(receiver)
    pairs = []
    while loop_ids:
        if (sender := loop_ids.pop()) not in pushing and receivers[sender]:
            # Prefer a receiver that needs no further pair, and then a cleared pair, whose code is lowest.
            receiver = min(
                receivers[sender], key=lambda x: (x in upgraded and x not in pushing, codes[x][sender])
            )
            pairs.append((sender, receiver))
            pushing.add(sender)
            if receiver in upgraded:
                loop_ids.append(receiver)
    return pairs
