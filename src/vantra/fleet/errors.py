"""The error that every stage of reading a fleet raises."""

import reprlib
from collections.abc import Iterable
from itertools import islice

MAX_REPORTED_PROBLEMS = 20

_BOUNDED_REPR = reprlib.Repr()
_BOUNDED_REPR.maxstring = 140
_BOUNDED_REPR.maxlevel = 2


class FleetError(ValueError):
    """An invalid fleet. Each of `problems` names a location, a field and a value."""

    def __init__(self, *problems: str) -> None:
        super().__init__(*problems)
        self.problems = problems

    def __str__(self) -> str:
        return "\n".join(self.problems)


def format_value(value: object) -> str:
    """Return a representation of bounded length, with control characters escaped."""
    return "null" if value is None else _BOUNDED_REPR.repr(value)


def raise_problems(problems: Iterable[str]) -> None:
    """Raise `FleetError` unless `problems` is empty. Consume only as many as are reported."""
    reported = list(islice(problems, MAX_REPORTED_PROBLEMS + 1))
    if len(reported) > MAX_REPORTED_PROBLEMS:
        reported[-1] = f"further problems omitted after the first {MAX_REPORTED_PROBLEMS}"
    if reported:
        raise FleetError(*reported)
