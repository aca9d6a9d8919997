"""How long the open requests keep each sender, and so each resource, busy."""

import itertools
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np

from vantra.detection.model.screening import compute_first_deficit
from vantra.experiment.demand import CHANNEL_DTYPE, REQUEST_DTYPE, DemandPayload
from vantra.experiment.lag import FloatArray
from vantra.fleet.topology import Topology
from vantra.planning.rounds.arrays import IntArray
from vantra.planning.rounds.jobs import MAX_JOB_FRACTION

MAX_PROJECTED_SECONDS = 1e9
BATCH_RECEIVER_COUNT = 1000  # Bounds the temporary arrays.


@dataclass(frozen=True)
class PushLoad:
    """What it takes to serve every request once, if all receivers of a probe share its pulses."""

    total_seconds: float
    resource: str  # The one whose senders take the longest, one at a time.
    resource_seconds: float
    limited_sender: str | None  # The one that needs the most days under its `max_pushes_per_day`.
    day_count: float


class PushLoadModel:
    """All methods are CPU-bound."""

    def __init__(self, topology: Topology) -> None:
        loops = topology.loops.values()
        indexes = {loop.id: index for index, loop in enumerate(loops)}
        self._topology = topology
        self._shape = len(loops), max(1, *(loop.probe_count for loop in loops))
        self._senders = {
            x: np.array([indexes[y] for y in topology.list_senders(x)], np.int32) for x in indexes
        }
        members = {x: {*senders} for x, senders in topology.senders_by_resource.items()}
        for group in topology.settings.exclusion_groups:
            senders = {sender for x in group for sender in topology.senders_by_resource.get(x, ())}
            members |= {x: senders for x in group if x in members and len(senders) > len(members[x])}
        self._members = {
            x: np.array(sorted(indexes[y] for y in senders), int) for x, senders in members.items()
        }
        # A train pushes half of the time, and needs about as large a deflection as a first look.
        self._train_deficit = 2 * compute_first_deficit(1 - topology.settings.detection_probability)
        self._daily_limits = np.array([loop.max_pushes_per_day or np.inf for loop in loops])

    def measure_load(self, payloads: Iterator[tuple[str, DemandPayload]]) -> PushLoad:
        """Each of `payloads` comes with its receiver's id."""
        seconds, pulse_counts = np.zeros((2, self._shape[0] * self._shape[1]))
        medians: list[float] = []  # Of the requests' durations, by batch.
        while batch := dict(itertools.islice(payloads, BATCH_RECEIVER_COUNT)):
            keys, request_seconds, request_pulse_counts = self._measure_requests(batch)
            np.maximum.at(seconds, keys, request_seconds)
            np.maximum.at(pulse_counts, keys, request_pulse_counts)
            medians += [float(np.median(request_seconds))] if len(keys) else []
        # The longest of a probe's many requests is mostly an overestimate, which its first job corrects.
        # So it counts for at most one full job, unless most requests are longer.
        job_seconds = MAX_JOB_FRACTION * self._topology.settings.max_hold_seconds
        seconds = seconds.clip(max=max(job_seconds, float(np.median(medians or [0.0]))))
        sender_seconds = seconds.reshape(self._shape).sum(axis=1)
        resource_seconds, resource = max(
            ((float(sender_seconds[senders].sum()), x) for x, senders in self._members.items()),
            default=(0.0, ""),
        )
        day_counts = pulse_counts.reshape(self._shape).sum(axis=1) / self._daily_limits
        limited_sender = list(self._topology.loops)[day_counts.argmax()] if day_counts.any() else None
        return PushLoad(
            float(sender_seconds.sum()), resource, resource_seconds, limited_sender, float(day_counts.max())
        )

    def _measure_requests(
        self, payloads: Mapping[str, DemandPayload]
    ) -> tuple[IntArray, FloatArray, FloatArray]:
        """Return each request's index by sender and probe, its duration, and its least number of pulses."""
        requests = np.frombuffer(b"".join(x.requests for x in payloads.values()), REQUEST_DTYPE)
        projected = np.frombuffer(b"".join(x.channels for x in payloads.values()), CHANNEL_DTYPE)[
            "projected_seconds"
        ]
        counts = np.array(
            [
                (
                    len(x.requests) // REQUEST_DTYPE.itemsize,
                    len(x.channels) // CHANNEL_DTYPE.itemsize,
                    len(self._senders[r]),
                )
                for r, x in payloads.items()
            ]
        )
        _, channel_offsets, sender_offsets = (counts.cumsum(axis=0) - counts).T
        channels = np.repeat(channel_offsets, counts[:, 0]) + requests["channel"]
        senders = np.concatenate([self._senders[x] for x in payloads])
        senders = senders[np.repeat(sender_offsets, counts[:, 0]) + requests["sender"]]
        cell_counts = requests["cell_count"].astype(float)
        # A channel's projection is split among its tests by their deficits. A train states its own length.
        weights = np.where(cell_counts > 0, self._train_deficit, requests["deficit"].astype(float))
        rates = projected.clip(max=MAX_PROJECTED_SECONDS) / np.bincount(
            channels, weights, len(projected)
        ).clip(min=1e-9)
        train_seconds = (
            cell_counts * requests["width_cells"] + requests["lag_cells"]
        ) * self._topology.settings.trial_seconds
        keys = senders.astype(np.int64) * self._shape[1] + requests["probe"].clip(max=self._shape[1] - 1)
        return (
            keys,
            np.where(cell_counts > 0, train_seconds, rates[channels] * weights),
            np.maximum(cell_counts / 2, 1),
        )
