"""Completes an observation with the dated samples that were measured in its hold, but arrive after it.

The tuner runs meanwhile. Without them, the hold's last experiments would lack their closing phase.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from vantra.agent.context import Context
from vantra.agent.outbox import Outbox
from vantra.agent.sampling import Sample, SampleLog
from vantra.protocol.records import Observation
from vantra.protocol.rounds import compute_observation_timeout


@dataclass(frozen=True, slots=True)
class _PendingObservation:
    observation: Observation
    samples: SampleLog
    origin: float  # Of the hold's schedule of reads.
    ended_at: float
    wait_seconds: float


class LateSamples:
    def __init__(self, context: Context, outbox: Outbox) -> None:
        self._context = context
        self._outbox = outbox
        self._pending: _PendingObservation | None = None

    def add_observation(self, observation: Observation, samples: SampleLog, origin: float) -> None:
        """Queue the observation of a hold that has just ended."""
        self.finish_observation()
        context, settings = self._context, self._context.configuration.settings
        seconds = min(samples.compute_delay(), compute_observation_timeout(settings) - settings.trial_seconds)
        # A source with a delay of up to one trial loses at most one sample.
        if observation.abort_reason is None and seconds > context.configuration.trial_seconds:
            self._pending = _PendingObservation(observation, samples, origin, context.now, seconds)
        self._outbox.add_observation(observation, is_incomplete=self._pending is not None)

    def add_sample(self, sample: Sample) -> None:
        if self._pending and sample.origin == self._pending.origin:
            self._pending.samples.append_sample(sample)

    def poll_origin(self) -> float | None:
        """Return the origin of the schedule of reads while samples are awaited."""
        context, pending = self._context, self._pending
        if pending and (
            context.now < pending.ended_at or context.poll_deadline(pending.ended_at + pending.wait_seconds)
        ):
            self.finish_observation()
        return self._pending.origin if self._pending else None

    def finish_observation(self) -> None:
        if pending := self._pending:
            self._pending, observation = None, pending.observation
            times, errors, readings = pending.samples.list_columns(observation.end, includes_later_reads=True)
            complete = replace(observation, times=times, time_errors=errors, readings=readings)
            self._outbox.complete_observation(observation, complete)
