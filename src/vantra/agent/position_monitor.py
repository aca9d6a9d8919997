"""Reads the parameters back throughout a hold, to detect another writer (lease invariant 6)."""

from vantra.agent.actuator import Actuator, Move
from vantra.agent.context import Call, CallKind, Context

# In trials since the previous read. From the first on, a read shares any wake-up, usually a channel read's.
EARLIEST_READ_TRIALS = 0.4
LATEST_READ_TRIALS = 1.1
# A write of someone else lasts until the agent's next one, so the read just before an edge sees them all.
FINAL_READ_LEAD_TRIALS = 0.05
# The hold ends after this long without a successful read.
MAX_UNVERIFIED_TRIALS = 4
# A write is confirmed after any number of attempts, but a single outlier would end a hold.
TOLERANCE_FACTOR = 2


class PositionMonitor:
    def __init__(self, context: Context, actuator: Actuator) -> None:
        self._context = context
        self._actuator = actuator
        self.verified_at = context.now  # No reading has contradicted the agent's writes until then.
        configuration = context.configuration
        self._trial_seconds = min(configuration.trial_seconds, configuration.settings.trial_seconds)
        self._call: Call | None = None
        self._call_move: Move | None = None
        self._started_at = context.now
        self._read_seconds = 0.0

    def advance(self) -> str | None:
        """Describe why the hold must end, if it must."""
        context, move, call = self._context, self._actuator.move, self._call
        if call and context.is_call_pending(call):
            return None
        self._call = None
        if move is None or move.finished_at is None:
            return None
        if call and move is self._call_move and call.started_at >= move.finished_at:
            self._read_seconds = min(context.now - call.started_at, self._trial_seconds / 2)
            if call.result is None or not move.target.keys() <= call.result.keys():
                if context.now > move.verified_at + MAX_UNVERIFIED_TRIALS * self._trial_seconds:
                    return f"read_parameters has failed for {MAX_UNVERIFIED_TRIALS} trials"
            elif self._actuator.list_mismatches(call.result, move.target, TOLERANCE_FACTOR):
                return (
                    f"read_parameters returned {call.result!r} instead of {move.target!r}; if another "
                    "controller writes the parameters, set pause_controller and resume_controller"
                )
            else:
                self.verified_at = move.verified_at = call.started_at
        if self._poll_schedule(move, max(self._started_at, move.finished_at)):
            self._call, self._call_move = context.start_call(CallKind.READ_PARAMETERS), move
            self._call.is_periodic, self._started_at = True, context.now
            context.is_due(context.now + context.call_timeout_seconds)
        return None

    def _poll_schedule(self, move: Move, previous_time: float) -> bool:
        context, trial_seconds = self._context, self._trial_seconds
        if context.now >= previous_time + EARLIEST_READ_TRIALS * trial_seconds:
            return True
        lead_seconds = FINAL_READ_LEAD_TRIALS * trial_seconds
        final_time = move.planned_end - self._read_seconds - lead_seconds
        if previous_time < final_time - lead_seconds and context.is_due(final_time):
            return True
        return context.is_due(previous_time + LATEST_READ_TRIALS * trial_seconds)
