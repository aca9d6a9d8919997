"""Carries each covariate loop's trial log to the analyses, on any node, that name the loop."""

import asyncio
import itertools
import math
from collections.abc import Iterator, Mapping

import msgspec
import numpy as np

from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.replication.replicas import Replicas
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.tasks import wait_for_event
from vantra.fleet.model import Loop
from vantra.protocol.records import Observation, TrialLog
from vantra.store.codec import Codec
from vantra.store.items import BundleWrite, build_bundle

TRIAL_LOG_PREFIX = "trials/"
MAX_LOG_VALUE_COUNT = 65_536  # Times and positions together.
POLLS_PER_TIMEOUT = 16
LOGS_PER_READ = 512

_VALUE_TYPE = np.dtype("<f4")
_MAX_VALUE = float(np.finfo(_VALUE_TYPE).max)
# Stored in place of a log that cannot be used, so that no analysis waits for it.
NO_LOG = b""


class _StoredTrialLog(msgspec.Struct, frozen=True, array_like=True, gc=False):
    end: float
    parameter_names: list[str]
    values: bytes  # One row of times relative to `end`, then one row of positions per parameter.


_CODEC = Codec(_StoredTrialLog)


def encode_trial_log(log: TrialLog, loop: Loop, window_start: float) -> bytes:
    """Return the stored form of the part of `log` from `window_start` on."""
    if log.loop != loop.id or not log.positions.keys() <= loop.parameters.keys():
        raise InvalidMessageError(f"a trial log may name only loop={loop.id!r} and its parameters")
    if (value_count := len(log.times) * (1 + len(log.positions))) > MAX_LOG_VALUE_COUNT:
        raise InvalidMessageError(f"a trial log may have {MAX_LOG_VALUE_COUNT} values, got {value_count}")
    if any(len(positions) != len(log.times) for positions in log.positions.values()):
        raise InvalidMessageError(f"positions must have {len(log.times)} values for each parameter")
    values = np.array([log.times, *log.positions.values()])
    times = np.append(values[0], log.end)
    if not ((np.abs(times) < _MAX_VALUE).all() and (np.diff(times) >= 0).all()):
        raise InvalidMessageError(f"times must be finite and ordered up to end={log.end}")
    if (np.abs(values) > _MAX_VALUE).any():
        raise InvalidMessageError("positions must be finite or NaN")
    if not (log.times and log.positions) or log.end <= window_start:
        return NO_LOG
    values = values[:, max(int(np.searchsorted(values[0], window_start, "right")) - 1, 0) :]
    values[0] = np.maximum(values[0], window_start) - log.end
    return _CODEC.encode(_StoredTrialLog(log.end, list(log.positions), values.astype(_VALUE_TYPE).tobytes()))


class EncodedTrialLogs(Mapping[str, TrialLog]):
    """Logs by loop id. Each lookup decodes, so that waiting analyses share the compact form."""

    def __init__(self, encoded_logs: dict[str, bytes]) -> None:
        self.encoded_logs = encoded_logs

    def __getitem__(self, loop_id: str) -> TrialLog:
        stored = _CODEC.decode(self.encoded_logs[loop_id])
        values = np.frombuffer(stored.values, _VALUE_TYPE).reshape(1 + len(stored.parameter_names), -1)
        positions = dict(zip(stored.parameter_names, values[1:].tolist(), strict=True))
        return TrialLog(loop_id, stored.end, (values[0].astype(float) + stored.end).tolist(), positions)

    def __contains__(self, loop_id: object) -> bool:
        return loop_id in self.encoded_logs

    def __iter__(self) -> Iterator[str]:
        return iter(self.encoded_logs)

    def __len__(self) -> int:
        return len(self.encoded_logs)


class RoundTrialLogs:
    """Each log is stored once per replica until its round has finished, and a node reads it once."""

    def __init__(
        self,
        active_round: ActiveRound,
        replicas: Replicas,
        presence: Presence,
        clock: ServiceClock,
        timeout_seconds: float,
    ) -> None:
        self._round = active_round
        self._windows = active_round.index.report_windows
        self._prefix = f"{TRIAL_LOG_PREFIX}{active_round.index.plan.id}-"
        self._replicas = replicas
        self._presence = presence
        self._clock = clock
        self._timeout_seconds = timeout_seconds
        self._poll_seconds = timeout_seconds / POLLS_PER_TIMEOUT
        self._logs: dict[str, bytes] = {}
        self._read_times: dict[str, float] = {}  # By loop id: when its log was last looked for.
        self._requested_ids: dict[str, None] = {}
        self._read_lock = asyncio.Lock()

    async def publish_log(self, loop_id: str, log: TrialLog, valid_since: float) -> None:
        """Save the first log of a loop that was asked for one, from `valid_since` on."""
        if loop_id not in self._windows or loop_id in self._logs:
            return
        start = max(self._windows[loop_id][0], valid_since)
        try:
            data = encode_trial_log(log, self._round.index.topology.loops[loop_id], start)
        except InvalidMessageError:
            await self._save_log(loop_id, NO_LOG)
            raise
        await self._save_log(loop_id, data)

    async def read_logs(self, observation: Observation) -> EncodedTrialLogs:
        """Return the logs of the hold's covariate loops, without those that are late or will not come."""
        loop_ids = self._round.index.holds[observation.loop].covariate_loops if observation.times else ()
        started_at, is_closed = self._clock.get_time(), self._round.is_closed
        missing = [loop_id for loop_id in loop_ids if loop_id not in self._logs]
        while missing:
            now = self._clock.get_time()
            await self._load_logs(missing, now)
            missing = [x for x in missing if x not in self._logs and self._presence.reports_trials(x)]
            due_at = max([started_at, *(self._windows[loop_id][1] for loop_id in missing)])
            # The report of an aborted hold tells the planner whether the round is still of use.
            if observation.abort_reason or is_closed.is_set():
                due_at = max(started_at, self._round.cancelled_at or started_at)
            if not missing or now > due_at + self._timeout_seconds:
                break
            if now < due_at:
                await wait_for_event(is_closed, (due_at - now) / self._clock.speed)
            await asyncio.sleep(self._poll_seconds / self._clock.speed)
        return EncodedTrialLogs({loop_id: data for loop_id in loop_ids if (data := self._logs.get(loop_id))})

    async def _save_log(self, loop_id: str, data: bytes) -> None:
        bundle = build_bundle(self._prefix + loop_id, [data])
        await self._replicas.save_bundle(BundleWrite(bundle, self._round.retained_guard))
        self._logs[loop_id] = data

    async def _load_logs(self, loop_ids: list[str], since: float) -> None:
        """Look for those of `loop_ids` that no concurrent analysis has looked for from `since` on."""
        self._requested_ids.update(dict.fromkeys(loop_ids))
        async with self._read_lock:
            read_times = self._read_times
            if loop_ids := [
                x for x in loop_ids if x not in self._logs and read_times.get(x, -math.inf) < since
            ]:
                # The request also serves the analyses that wait for the lock.
                others = itertools.islice(self._requested_ids, max(LOGS_PER_READ - len(loop_ids), 0))
                loop_ids, now = list(dict.fromkeys([*loop_ids, *others])), self._clock.get_time()
                for loop_id in loop_ids:
                    self._requested_ids.pop(loop_id, None)
                bundles = await self._replicas.find_bundles(
                    [self._prefix + x for x in loop_ids if x not in self._logs]
                )
                read_times.update(dict.fromkeys(loop_ids, now))
                for key, bundle in bundles.items():
                    self._logs[key.removeprefix(self._prefix)] = bundle.list_items()[0]
