"""Finds the series selectors of a PromQL query. Prometheus checks the syntax, so any function works."""

import re
from dataclasses import dataclass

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
    | {_NAME} (?= \s*\( | \s+(?:by|without)\b )  # A function or an aggregation.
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
_DURATION_PATTERN = re.compile(r"(\d*\.?\d+)(ms|[smhdwy]|)")
_UNIT_SECONDS = {"ms": 0.001, "": 1, "s": 1, "m": 60, "h": 3600, "d": 86_400, "w": 604_800, "y": 31_536_000}


@dataclass
class Selector:
    """The range and the offset include those of the enclosing subqueries."""

    text: str
    range_seconds: float = 0.0
    offset_seconds: float = 0.0
    has_fixed_time: bool = False  # By the modifier `@ TIMESTAMP`.

    @property
    def has_one_name(self) -> bool:
        return _ONE_NAME_PATTERN.search(self.text) is not None


def list_selectors(query: str) -> list[Selector]:
    """Raises `ValueError` for an invalid duration."""
    selectors: list[Selector] = []
    group_starts: list[int] = []
    operand_start = 0  # A modifier applies to the selectors from this index on.
    for token in _TOKEN_PATTERN.finditer(_COMMENT_PATTERN.sub(r"\1", query)):
        if token["selector"]:
            operand_start = len(selectors)
            selectors.append(Selector(token["selector"]))
        elif token["open"]:
            group_starts.append(len(selectors))
        elif token["close"] and group_starts:
            operand_start = group_starts.pop()
        for selector in selectors[operand_start:]:
            selector.range_seconds += _parse_duration(token["range"] or "0")
            selector.offset_seconds += _parse_duration(token["offset"] or "0")
            selector.has_fixed_time |= bool(token["fixed_time"])
    return selectors


def has_aggregation(query: str) -> bool:
    """Return whether a series of the result may depend on series with other labels, or on their absence."""
    return _AGGREGATION_PATTERN.search(_COMMENT_PATTERN.sub(r"\1", query)) is not None


def _parse_duration(text: str) -> float:
    if _DURATION_PATTERN.sub("", text).strip("+- \t\n"):
        raise ValueError(f"query has the duration {text!r}: must be a literal such as 1m30s")
    seconds = sum(float(number) * _UNIT_SECONDS[unit] for number, unit in _DURATION_PATTERN.findall(text))
    return -seconds if "-" in text else seconds
