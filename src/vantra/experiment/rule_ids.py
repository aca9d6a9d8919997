"""The causes of measurement requests. The planner accounts held time by them, and knows only their names."""

from enum import IntEnum


class RuleId(IntEnum):
    """The rule or the purpose that requests a measurement. The values are stored, so only append members.

    A table has 0 where no rule requests anything.
    """

    FIRST_LOOK = 1  # The test has no evidence yet.
    MEAN = 2  # A change of the mean within the lag bound is not excluded yet.
    DELAY = 3  # A slower or a delayed response is not excluded yet, or may explain an unexplained one.
    CALIBRATION = 4  # The channel's noise unit is not measured yet.
    VISIBLE_RESPONSE = 5  # The test shows a response that is too uncertain for a confirmation.
    FURTHER_EFFECTS = 6  # The pair is coupled or a suspect, and its other tests are still open.
    RAW_READINGS = 7  # What the model does not explain may depend on the push.
    EVENT_RATE = 8  # The push may make outliers or exact values frequent.
    VARIANCE = 9  # The push may raise the standard deviation.
    RECURRENCE = 10  # An earlier response must recur or be refuted.
    SHAPE = 11  # The shape or the second moment of a visible response needs more looks.
    RELEASE = 12  # A late release may have masked the looks, so the next one follows a washout.
    CONFIRMATION = 13  # A randomized train.
    SIZING = 14  # A train that measures a confirmed effect.
    SATURATION = 15  # The looks may have met a latch that was on, or a level at its limit.
    DURATION = 16  # No push has lasted as long as the onset of a queue or a trip.

    @property
    def label(self) -> str:
        """The name in reports and in the API, such as `first_look`."""
        return self.name.lower()
