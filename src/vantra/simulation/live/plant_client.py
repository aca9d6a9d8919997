"""A tuner host's access to its plant. The calls of one event-loop iteration share a request."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any, Generic, TypeVar

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.clock import Clock
from vantra.simulation.live import messages
from vantra.simulation.live.messages import Reading, Request, Results, Values
from vantra.simulation.live.rpc import ClientConnection

# Held loops read at the same instant. With a limit, the plant works while the host issues later reads.
MAX_BATCH_SIZE = 128

Item = TypeVar("Item")


class _Batcher(Generic[Item]):
    def __init__(self, connection: ClientConnection, build_request: Callable[[list[Item]], Request]) -> None:
        self._connection = connection
        self._build_request = build_request
        self._event_loop = asyncio.get_running_loop()
        self._items: list[Item] = []
        self._futures: list[asyncio.Future[Any]] = []

    def submit_item(self, item: Item) -> asyncio.Future[Any]:
        if not self._items:
            self._event_loop.call_soon(self._send_batch)
        future = self._event_loop.create_future()
        self._items.append(item)
        self._futures.append(future)
        if len(self._items) == MAX_BATCH_SIZE:
            self._send_batch()
        return future

    def _send_batch(self) -> None:
        if self._items:
            reply = self._connection.send_request(self._build_request(self._items), Results)
            reply.add_done_callback(partial(_resolve_futures, self._futures))
            self._items, self._futures = [], []


def _resolve_futures(futures: list[asyncio.Future[Any]], reply: asyncio.Future[Results]) -> None:
    error = reply.exception()
    results = [None] * len(futures) if error else reply.result().items
    for future, result in zip(futures, results, strict=True):
        if future.done():
            continue
        if error or isinstance(result, str):
            future.set_exception(error or WriteRejectedError(result))
        else:
            future.set_result(result)


class PlantClient:
    def __init__(self, connection: ClientConnection, local_clock: Clock) -> None:
        self._local_clock = local_clock
        self._channel_reads = _Batcher(connection, messages.ReadChannels)
        self._parameter_reads = _Batcher(connection, messages.ReadParameters)
        self._trial_writes = _Batcher(connection, messages.WriteTrials)
        self._agent_writes = _Batcher(connection, messages.WriteActuations)
        self._waits = _Batcher(connection, messages.RecordWaits)

    def read_channels(self, loop_id: str) -> asyncio.Future[Reading]:
        return self._channel_reads.submit_item(loop_id)

    def read_parameters(self, loop_id: str) -> asyncio.Future[Reading]:
        return self._parameter_reads.submit_item(loop_id)

    def write_trial(self, loop_id: str, values: Values) -> asyncio.Future[None]:
        return self._trial_writes.submit_item((loop_id, values))

    def record_wait(self, loop_id: str, seconds: float) -> asyncio.Future[None]:
        return self._waits.submit_item((loop_id, seconds))

    def write_actuation(
        self, loop_id: str, max_apply_seconds: float, actuation: Actuation
    ) -> asyncio.Future[None]:
        write = messages.AgentWrite(
            loop_id,
            dict(actuation),
            actuation.token,
            actuation.deadline_seconds,
            actuation.revoked_token,
            self._local_clock.get_time() + max_apply_seconds,
        )
        return self._agent_writes.submit_item(write)
