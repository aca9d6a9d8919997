"""What one or several partitions add to the progress of their sweep."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field

from vantra.planning.sweeps.overrun import select_largest_overrun
from vantra.protocol.sweeps import BlockingLoop, DeadlineWarning
from vantra.protocol.verdicts import UndecidedReason

MAX_LISTED_COUNT = 20
# Other commands list these loops too, so they come last.
_ROUTINE_REASONS = {UndecidedReason.LOOP_OFFLINE: 1, UndecidedReason.LOOP_EXCLUDED: 2}


@dataclass
class ComponentProgress:
    waiting_for: dict[UndecidedReason, int] = field(default_factory=dict)
    blocking_loops: list[BlockingLoop] = field(default_factory=list)
    unlisted_count: int = 0  # Further blocking loops.
    # Expected: the sweep's active time at the component's end, and the held time until then.
    end_seconds: float | None = None
    remaining_held_seconds: float = 0.0
    deadline_warning: DeadlineWarning | None = None
    awaited_time: float | None = None

    def clear_forecast(self) -> None:
        self.end_seconds = self.deadline_warning = self.awaited_time = None
        self.remaining_held_seconds, self.waiting_for = 0.0, {}


def merge_progress(components: Collection[ComponentProgress]) -> ComponentProgress:
    loops = [loop for component in components for loop in component.blocking_loops]
    loops.sort(key=lambda x: (_ROUTINE_REASONS.get(x.reason, 0), x.loop))
    return ComponentProgress(
        dict(sum((Counter(x.waiting_for) for x in components if x.waiting_for), Counter())),
        loops[:MAX_LISTED_COUNT],
        len(loops[MAX_LISTED_COUNT:]) + sum(x.unlisted_count for x in components),
        max((x.end_seconds for x in components if x.end_seconds is not None), default=None),
        sum(x.remaining_held_seconds for x in components),
        select_largest_overrun([x.deadline_warning for x in components]),
        min(filter(None, (x.awaited_time for x in components)), default=None),
    )
