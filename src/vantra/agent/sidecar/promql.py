"""Finds the series selectors of a PromQL query. Prometheus checks the syntax, so any function works."""

import re
from dataclasses import dataclass

from vantra.agent.sidecar.lookback import extend_selection

_STRING = r""" "(?:\\.|[^"\\])*+" | '(?:\\.|[^'\\])*+' | `[^`]*+` """
_NAME = r"[a-z_:][\w:]*+"
_MATCHERS = rf"""\{{ (?: {_STRING} | [^}}"'`] )*+ \}}"""
_COMMENT_PATTERN = re.compile(rf"({_STRING}) | \#.*", re.VERBOSE)
_TOKEN_PATTERN = re.compile(
    rf"""
      {_STRING}
    | [\d.][\w.]*
    | (?:by|without|on|ignoring|group_left|group_right) \s* \( (?: {_STRING} | [^)"'`] )*+ \)
    | (?:and|or|unless|atan2|bool|group_left|group_right|inf|nan) (?![\w:])
    | offset (?![\w:]) \s* (?P<offset> [-+]? \s* [\d.(][\w.]* )
    | (?P<function> {_NAME} ) (?= \s*\( | \s+(?:by|without)\b )  # A function or an aggregation.
    | (?P<selector> {_NAME} (?:\s*{_MATCHERS})? | {_MATCHERS} )
    | \[ (?P<range> [^\]:]* ) [^\]]* \]
    | (?P<fixed_time> @ \s* [-+\d.] )
    | (?P<open> \( )
    | (?P<close> \) )
    """,
    re.VERBOSE | re.IGNORECASE,
)
_ONE_NAME_PATTERN = re.compile(
    rf"^[^{{] | [{{,] \s* (?:__name__\s*=\s*)? (?:{_STRING}) \s* [,}}]", re.VERBOSE
)
_AGGREGATION_PATTERN = re.compile(
    r"\b(?:unless|(?:sum|avg|min|max|group|count|count_values|stddev|stdvar|quantile|topk|bottomk|limitk"
    r"|limit_ratio|scalar|absent)(?=\s*\(|\s+(?:by|without)\b))\b",
    re.IGNORECASE,
)
# An instant selector's offset. It does not match before a range or an `@`.
_OFFSET_PATTERN = re.compile(
    r"(?P<offset> \s* offset \s* [-+]? \s* [\d.][\w.]*+ )?+ (?! \s* (?: @ | \[ [^\]:]* \] ) )",
    re.VERBOSE | re.IGNORECASE,
)
_TIMESTAMP_PATTERN = re.compile(r"\btimestamp\s*\(\s*$")
_COUNTER_FUNCTIONS = ("rate", "increase")
_LABEL_FUNCTIONS = ("", "label_replace", "label_join")  # With plain parentheses.
_DURATION_PATTERN = re.compile(r"(\d*\.?\d+)(ms|[smhdwy]|)")
_UNIT_SECONDS = {"ms": 0.001, "": 1, "s": 1, "m": 60, "h": 3600, "d": 86_400, "w": 604_800, "y": 31_536_000}


@dataclass
class Selector:
    """The range and the offset include those of the enclosing subqueries."""

    text: str
    range_seconds: float = 0.0
    offset_seconds: float = 0.0
    has_fixed_time: bool = False  # By the modifier `@ TIMESTAMP`.
    # Whether it is in `sum(rate(...))` or `sum(increase(...))`, to which a series adds only while it exists.
    is_summed_counter: bool = False

    @property
    def has_one_name(self) -> bool:
        return _ONE_NAME_PATTERN.search(self.text) is not None


def list_selectors(query: str) -> list[Selector]:
    """Raises `ValueError` for an invalid duration."""
    selectors: list[Selector] = []
    group_starts: list[int] = []
    functions: list[str] = []  # For each open parenthesis, the name before it, or "".
    function = ""
    operand_start = 0  # A modifier applies to the selectors from this index on.
    for token in _TOKEN_PATTERN.finditer(_COMMENT_PATTERN.sub(r"\1", query)):
        if token["selector"]:
            operand_start = len(selectors)
            selectors.append(Selector(token["selector"], is_summed_counter=_is_summed_counter(functions)))
        elif token["function"]:
            function = token["function"].lower()
        elif token["open"]:
            group_starts.append(len(selectors))
            functions.append(function)
            function = ""
        elif token["close"] and group_starts:
            operand_start = group_starts.pop()
            functions.pop()
        for selector in selectors[operand_start:]:
            selector.range_seconds += _parse_duration(token["range"] or "0")
            selector.offset_seconds += _parse_duration(token["offset"] or "0")
            selector.has_fixed_time |= bool(token["fixed_time"])
    return selectors


def _is_summed_counter(functions: list[str]) -> bool:
    names = [name for name in functions if name not in _LABEL_FUNCTIONS]
    return len(names) >= 2 and names[-2] == "sum" and names[-1] in _COUNTER_FUNCTIONS


def extend_lookback(query: str, lookback_seconds: float) -> str:
    """Return `query` with a longer lookback for each instant selector of one metric name."""
    query = _COMMENT_PATTERN.sub(r"\1", query)
    for token in reversed(list(_TOKEN_PATTERN.finditer(query))):
        selector = token["selector"]
        if (
            selector
            and Selector(selector).has_one_name
            and (match := _OFFSET_PATTERN.match(query, token.end()))
        ):
            before, after = query[: token.start()], query[match.end() :]
            call = _TIMESTAMP_PATTERN.search(before) if after.lstrip().startswith(")") else None
            if call:  # It returns the sample's own time only for a bare selector.
                before, after = before[: call.start()], after.lstrip()[1:]
            offset = f" {match['offset'].strip()}" if match["offset"] else ""
            query = (
                before + extend_selection(selector, offset, lookback_seconds, is_timestamp=bool(call)) + after
            )
    return query


def has_aggregation(query: str) -> bool:
    """Return whether a series of the result may depend on series with other labels, or on their absence."""
    return _AGGREGATION_PATTERN.search(_COMMENT_PATTERN.sub(r"\1", query)) is not None


def _parse_duration(text: str) -> float:
    if _DURATION_PATTERN.sub("", text).strip("+- \t\n"):
        raise ValueError(f"query has the duration {text!r}: must be a literal such as 1m30s")
    seconds = sum(float(number) * _UNIT_SECONDS[unit] for number, unit in _DURATION_PATTERN.findall(text))
    return -seconds if "-" in text else seconds
