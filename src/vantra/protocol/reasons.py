"""What each reason for an undecided pair means to an operator."""

import msgspec

from vantra.protocol.verdicts import UndecidedReason


class ReasonDescription(msgspec.Struct, frozen=True):
    cause: str
    remedy: str  # The action or setting that would let a retest decide the pair.


_TEXTS = {
    "loop_offline": ("A required loop was offline.", "Connect its agent."),
    "loop_excluded": ("The sweep policy excludes a required loop.", "Remove it from excluded_loops."),
    "owner_veto": ("A loop's owner refused the experiments.", "Agree on a time with the owner."),
    "guardrail": (
        "Pushes violated a guardrail, also at reduced amplitude.",
        "Narrow the sender's low and high, or check the channel's min and max.",
    ),
    "quarantined": ("A shared resource was quarantined.", "Restart the sender or release the quarantine."),
    "hold_budget": (
        "A loop exhausted its hold budget.",
        "Raise weekly_hold_budget_seconds or loop_hold_budget_seconds.",
    ),
    "repeated_voids": (
        "The experiments were voided repeatedly.",
        "Remove the most frequent of the sweep's void reasons.",
    ),
    "too_slow_for_cap": ("The channel responds too slowly for the hold cap.", "Raise max_hold_seconds."),
    "held_fraction": ("The required loops may not hold together.", "Raise max_held_fraction."),
    "push_limit": ("The sender reached its limit on pushes.", "Raise its max_pushes_per_day."),
    "stuck_sensor": (
        "The receiver's sensor appears to be stuck.",
        "Repair it or remove the channel. A count that never changes looks the same, and so does a moving "
        "maximum or median: report the unfiltered value.",
    ),
    "missing_readings": (
        "Too many of the receiver's readings were missing.",
        "Have its tuner report every channel in each trial.",
    ),
    "inconclusive": (
        "The evidence remained inconclusive within the effort limit.",
        "Raise min_effect or the channel's min_effect_absolute.",
    ),
    "sweep_cancelled": ("The sweep was cancelled before it reached a new verdict.", "Retest it."),
    "emergency_stop": ("An emergency stop was in force.", "Release the stop."),
    "plan_limit": ("A loop reached a bound of the sweep plan.", "Raise its bounds in the plan."),
    "blackout": ("The blackout windows left no time for the experiments.", "Shorten the blackouts."),
    "unknown_lag": (
        "No fast effect was found, but drift or the hold cap hides a slow one.",
        "Declare the channel's max_lag_seconds, or raise max_hold_seconds.",
    ),
    "coarse_sensor": (
        "The receiver's sensor is too coarse to show the smallest effect at its current level.",
        "Set the channel's min_effect_absolute to at least the sensor's resolution.",
    ),
    "deadline": (
        "The pair needed more hold time than the sweep's deadline left.",
        "Run another sweep or use a longer deadline. A higher min_effect_absolute hides effects below it.",
    ),
    "fleet_changed": (
        "One of its loops changed too often during the sweep.",
        "Retest it once the loop's configuration is final.",
    ),
    "investigation": (
        "An investigation had priority on its resources.",
        "Wait for the investigation to end, or cancel it.",
    ),
    "irregular_response": (
        "The channel has a response that no lag describes, as of a latch, a full tank or a moving maximum.",
        "Report the flow or the unfiltered value as a channel. Otherwise declare the channel's kind, and set "
        "its min_effect_absolute to the smallest change that matters.",
    ),
    "unexplained_interference": (
        "Its pushes showed nothing, but the screening contradicts that: the harm needs a second sender or "
        "the receiver's operating point, or an undeclared loop has hidden it in noise.",
        "Read the receiver's findings. If one names an undeclared loop, declare its resource and retest.",
    ),
}
REASON_DESCRIPTIONS = {reason: ReasonDescription(*_TEXTS[reason]) for reason in UndecidedReason}
# A pair with one of these lacked only time, so it keeps its evidence for the next sweep.
UNFINISHED_REASONS = frozenset(
    {
        UndecidedReason.DEADLINE,
        UndecidedReason.SWEEP_CANCELLED,
        UndecidedReason.HOLD_BUDGET,
        UndecidedReason.PLAN_LIMIT,
        UndecidedReason.PUSH_LIMIT,
        UndecidedReason.BLACKOUT,
        UndecidedReason.EMERGENCY_STOP,
        UndecidedReason.QUARANTINED,
        UndecidedReason.INVESTIGATION,
    }
)
