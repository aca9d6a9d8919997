"""Leave a running sweep plannable for a release of format 1, when the last upgraded node stops.

That release ignores the demands of a later one. A retest of one pair makes its leader write all tests and the
demand of that receiver again, in its own layout. The receiver's other pairs keep their budgets.
"""

import asyncio
import logging
from contextlib import suppress

from msgspec.structs import replace

from vantra.cluster.config import NodeConfig
from vantra.coordinator.membership.election import NODE_PREFIX, Heartbeat
from vantra.planning.sweeps.scope import merge_scopes
from vantra.protocol.sweeps import PairScope
from vantra.store.batching import BATCH_SIZE
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.format import FORMAT_VERSION, has_current_format
from vantra.store.interface import Store, StoreError
from vantra.store.mirror import load_prefix, load_readable
from vantra.store.pair_codes import decode_pair_code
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
        if not (control.active_sweep and control.is_opened and (pairs := await _select_pairs(store))):
            return
        control = replace(control, pending_scope=merge_scopes(control.pending_scope, PairScope(pairs=pairs)))
        if await repository.save_control(control, [guard]):
            logger.info("only nodes of an earlier release remain; %d pairs will be retested", len(pairs))
            return


async def _select_pairs(store: Store) -> tuple[tuple[str, str], ...]:
    """Return one open pair of each receiver that an upgraded node saved last, together with its root."""
    roots, demands = [
        {(x.key.removeprefix(prefix), x.revision) for x in (await load_prefix(store, prefix)).entries}
        for prefix in (ROOT_PREFIX, DEMAND_PREFIX)
    ]
    receivers, pairs = sorted(name for name, _ in roots & demands), []
    for start in range(0, len(receivers), BATCH_SIZE):
        batch = receivers[start : start + BATCH_SIZE]
        for receiver, codes in zip(
            batch, await ReceiverRepository(store).load_pair_codes(batch), strict=True
        ):
            pairs += [(sender, receiver) for sender, code in codes.items() if decode_pair_code(code)[1]][:1]
    return tuple(pairs)
