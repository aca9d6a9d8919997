"""The amplitudes that guardrail violations have reduced.

A reduction holds for all later sweeps, until the sender's push values change or an operator resets it.
"""

from collections.abc import Mapping, Sequence

import msgspec

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import ConflictError
from vantra.store.codec import Codec
from vantra.store.interface import Compare, Delete, Put, Store
from vantra.store.mirror import Mirror, load_prefix
from vantra.store.sweeps import SweepRepository

AMPLITUDE_PREFIX = "amplitude/"


class ReducedAmplitude(msgspec.Struct, frozen=True):
    loop: str
    amplitude: float
    push_values: tuple[dict[str, float], ...]  # Of each probe, at `amplitude`.
    reduced_at: float

    def applies_to(self, loop: Loop | None) -> bool:
        return loop is not None and self.push_values == _compute_push_values(loop, self.amplitude)


_CODEC = Codec(ReducedAmplitude)


def _compute_push_values(loop: Loop, amplitude: float) -> tuple[dict[str, float], ...]:
    return tuple(loop.compute_push_values(index, amplitude) for index in range(loop.probe_count))


def select_amplitudes(records: Mapping[str, ReducedAmplitude], topology: Topology) -> dict[str, float]:
    return {
        loop.id: record.amplitude
        for loop in (topology.loops.values() if records else ())
        if (record := records.get(loop.id)) and record.applies_to(loop)
    }


class Amplitudes:
    def __init__(self, store: Store, audit: AuditLog, clock: ServiceClock) -> None:
        self._store = store
        self._audit = audit
        self._clock = clock

    def create_mirror(self) -> Mirror[ReducedAmplitude]:
        return Mirror(self._store, AMPLITUDE_PREFIX, _CODEC.decode)

    async def reduce_amplitude(self, sender: Loop, amplitude: float) -> None:
        """Save `amplitude` unless the sender's is already as small."""
        key = AMPLITUDE_PREFIX + sender.id
        values = _compute_push_values(sender, amplitude)
        put = Put(key, _CODEC.encode(ReducedAmplitude(sender.id, amplitude, values, self._clock.get_time())))
        while True:
            entry = await self._store.get(key)
            if (
                entry
                and (old := _CODEC.decode(entry.value)).applies_to(sender)
                and old.amplitude <= amplitude
            ):
                return
            if await self._store.commit([Compare(key, entry.revision if entry else 0)], [put]):
                return

    async def list_amplitudes(self, topology: Topology) -> list[ReducedAmplitude]:
        page = await load_prefix(self._store, AMPLITUDE_PREFIX)
        records = (_CODEC.decode(entry.value) for entry in page.entries)
        return [record for record in records if record.applies_to(topology.loops.get(record.loop))]

    async def reset_amplitude(self, loop_id: str, actor: str, reason: str) -> None:
        """Within a sweep, an amplitude only decreases, because its evidence is pooled across rounds."""
        key = AMPLITUDE_PREFIX + loop_id
        while True:
            control, guard = await SweepRepository(self._store).load_control()
            if await self._store.get(key) is None:
                raise LookupError(f"loop={loop_id!r} has no reduced amplitude")
            if sweep := control.active_sweep:
                raise ConflictError(f"sweep {sweep.id} is active: reset the amplitude after it has ended")
            record = self._audit.build_put(actor, "reset_amplitude", loop_id, reason)
            if await self._store.commit([guard], [Delete(key), record]):
                return

    async def delete_outdated_amplitudes(self, topology: Topology, compares: Sequence[Compare]) -> None:
        for entry in (await load_prefix(self._store, AMPLITUDE_PREFIX)).entries:
            record = _CODEC.decode(entry.value)
            if not record.applies_to(topology.loops.get(record.loop)):
                await self._store.commit([*compares, Compare(entry.key, entry.revision)], [Delete(entry.key)])
