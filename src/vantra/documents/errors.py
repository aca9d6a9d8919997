"""The errors of reading a document, and the quoting of values in messages."""

import re
import reprlib
from collections.abc import Iterable
from itertools import islice

MAX_REPORTED_PROBLEMS = 20

_URL_USER_PATTERN = re.compile(r"(?<=://)\S*@")
_URL_QUERY_PATTERN = re.compile(r"(://[^\s?]*\?)[^\s'\"]+")

_BOUNDED_REPR = reprlib.Repr()
_BOUNDED_REPR.maxstring = 140
_BOUNDED_REPR.maxlevel = 2


class DocumentError(ValueError):
    """An invalid document. Each of `problems` names a location, a field and a value."""

    def __init__(self, *problems: str) -> None:
        super().__init__(*problems)
        self.problems = problems

    def __str__(self) -> str:
        return "\n".join(self.problems)


class DocumentSyntaxError(Exception):
    """Text that is not well-formed at the character `index`."""

    def __init__(self, format_name: str, index: int, problem: str) -> None:
        super().__init__(problem)
        self.format_name = format_name
        self.index = index


class Blank:
    """The type of `BLANK`, the value of a YAML key or list item with nothing after it."""

    def __repr__(self) -> str:
        return "blank"


BLANK = Blank()


def redact_urls(text: str) -> str:
    """Replace the user, the password and the query of each URL in `text`."""
    return _URL_QUERY_PATTERN.sub(r"\1***", _URL_USER_PATTERN.sub("***@", text))


def format_value(value: object) -> str:
    """Return a representation of bounded length, with control characters escaped."""
    return "null" if value is None else _BOUNDED_REPR.repr(value)


def raise_problems(problems: Iterable[str]) -> None:
    """Raise `DocumentError` unless `problems` is empty. Consume only as many as are reported."""
    reported = list(islice(problems, MAX_REPORTED_PROBLEMS + 1))
    if len(reported) > MAX_REPORTED_PROBLEMS:
        reported[-1] = f"further problems omitted after the first {MAX_REPORTED_PROBLEMS}"
    if reported:
        raise DocumentError(*reported)
