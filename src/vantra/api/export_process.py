"""Child processes that turn stored receiver states into export records.

A serving worker can spare only a fraction of one core, which is too little for millions of verdicts.
"""

import asyncio
import gc
import logging
import multiprocessing
import os
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from itertools import starmap

from msgspec.structs import replace

from vantra.api.export_formats import ROW_ENCODERS
from vantra.coordinator.child_process import bind_to_parent
from vantra.fleet.model import Fleet
from vantra.store.fleets import FleetRecord
from vantra.store.map_states import decode_inline_state
from vantra.store.verdict_parts import VerdictParts

logger = logging.getLogger(__name__)

NICENESS = 5
POOL_SIZE = 4

# These are set in a child, so that they are sent only once.
_record: FleetRecord
_loop_ids: set[str]


class EncoderPool:
    """The children start on demand."""

    def __init__(self, export_format: str, record: FleetRecord) -> None:
        # A row needs only its times.
        self._record = replace(record, fleet=Fleet((), ()), unit_changes={}, probe_changes={})
        self._loop_ids = {loop.id for loop in record.fleet.loops}
        self._export_format = export_format
        self._executor: ProcessPoolExecutor | None = None
        self._has_failed = False

    async def encode_states(self, values: list[tuple[bytes, VerdictParts]]) -> bytes | None:
        """Return the records of each inline manifest and its verdicts, or None once a child has failed."""
        if self._has_failed:
            return None
        try:
            self._executor = self._executor or ProcessPoolExecutor(
                POOL_SIZE,
                multiprocessing.get_context("spawn"),
                _initialize_child,
                (self._record, self._loop_ids),
            )
            return await asyncio.wrap_future(
                self._executor.submit(_encode_states, self._export_format, values)
            )
        except (OSError, BrokenExecutor) as error:
            logger.warning("An export process failed: %r", error)
            self._has_failed = True
            return None

    async def aclose(self) -> None:
        if self._executor:
            self._executor.shutdown(wait=False, cancel_futures=True)


def _initialize_child(record: FleetRecord, loop_ids: set[str]) -> None:
    global _record, _loop_ids
    _record, _loop_ids = record, loop_ids
    bind_to_parent()
    gc.freeze()
    os.nice(NICENESS)


def _encode_states(export_format: str, values: list[tuple[bytes, VerdictParts]]) -> bytes:
    encode_rows, states = ROW_ENCODERS[export_format], starmap(decode_inline_state, values)
    return b"".join([encode_rows(_record.build_rows(state.verdicts, _loop_ids)) for state in states])
