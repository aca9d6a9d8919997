"""Delays a large fleet's lease writes, so that a worker's releases, renewals and holds share transactions.

The store's cost is per transaction. Pulses end at multiples of a trial, and the next sender on a lock usually
requests it 0.3 trials later. So a release can wait until just before then without delaying that grant.
"""

from vantra.clock import Clock
from vantra.fleet.model import Settings
from vantra.store.batching import BatchTimer

# A release waits until the shorter of these intervals after its lease's planned end.
RELEASE_DELAY_SECONDS = 0.1  # Event-loop time.
RELEASE_DELAY_TRIALS = 0.25
# A renewal or a sender's hold waits for the next release, and at most for the shorter of these intervals.
UPDATE_DELAY_SECONDS = 0.4  # Event-loop time.
UPDATE_DELAY_LEASES = 0.2


class LeaseBatches:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._release_timer = BatchTimer()
        self._update_timer = BatchTimer()

    async def wait_for_release_batch(self, lease_end: float, settings: Settings) -> None:
        """`lease_end` is service time. A release that is early or already late does not wait."""
        speed = self._clock.speed
        elapsed_seconds = (self._clock.get_time() - lease_end) / speed
        delay_seconds = min(RELEASE_DELAY_SECONDS, RELEASE_DELAY_TRIALS * settings.trial_seconds / speed)
        if 0 <= elapsed_seconds < delay_seconds:
            await self._release_timer.wait_for_batch(delay_seconds - elapsed_seconds)
        self._update_timer.resume_callers()

    async def wait_for_update_batch(self, settings: Settings) -> None:
        lease_seconds = settings.lease_seconds / self._clock.speed
        await self._update_timer.wait_for_batch(
            min(UPDATE_DELAY_SECONDS, UPDATE_DELAY_LEASES * lease_seconds)
        )
