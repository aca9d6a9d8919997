"""Converts a parsed document to a record, with errors that name the location, field and value.

msgspec reports only the first error, by array index and without the value, and cannot read
YAML's spellings of scalars. This module traverses msgspec's description of the model instead.
"""

import difflib
import operator
from collections.abc import Iterable, Set
from typing import Any, TypeVar

from msgspec import inspect as schema

from vantra.documents.errors import BLANK, MAX_REPORTED_PROBLEMS, format_value, raise_problems, redact_urls
from vantra.documents.yaml_document import Document

MIN_ABBREVIATION_LENGTH = 3

_Value = TypeVar("_Value")
# A linked list of (parent, field name or index, value), so that a descent costs one tuple.
_Path = tuple["_Path", str | int, object] | None

_BOOLEANS = {"true": True, "yes": True, "on": True, "false": False, "no": False, "off": False}
_SCALAR_DESCRIPTIONS: dict[type, str] = {
    schema.StrType: "a string",
    schema.FloatType: "a number, such as 0.5 or 1e-3, without a unit",
    schema.IntType: "an integer",
    schema.BoolType: "true or false",
}
_BOUNDS = (
    ("gt", operator.gt, "above"),
    ("ge", operator.ge, "at least"),
    ("lt", operator.lt, "below"),
    ("le", operator.le, "at most"),
)


def convert_document(document: Document, record_type: type[_Value], name: str, has_secrets: bool) -> _Value:
    """Return the record that `document` describes, or raise `DocumentError`.

    Fields may be scalars, numbers with bounds, literals, enums, lists, tuples, dicts with string keys,
    structs, or one of these or None. A `ValueError` from a struct's `__post_init__` is a problem too.
    """
    converter = _Converter(name, has_secrets, document.aliased_ids)
    record: _Value = converter.convert_value(document.root, schema.type_info(record_type), None)
    raise_problems(converter.problems)
    return record


def match_choice(text: str, choices: Iterable[_Value]) -> _Value | None:
    """Return the only choice that `text` spells or abbreviates in any letter case, or None."""
    text = text.strip().casefold()
    matches = {name: choice for choice in choices if (name := str(choice).casefold()).startswith(text)}
    if len(matches) == 1 and len(text) >= MIN_ABBREVIATION_LENGTH:
        return next(iter(matches.values()))
    return matches.get(text)


def _format_path(path: _Path) -> str:
    """Return a location such as `loop 'a': channels['temp'].goal`."""
    if path is None:
        return ""
    parent, key, value = path
    if parent is None:
        return str(key)
    prefix = _format_path(parent)
    if isinstance(key, str):
        separator = " " if prefix.endswith(":") else "."
        return f"{prefix}{separator}{key}" if key.isidentifier() else f"{prefix}[{format_value(key)}]"
    identifier = value.get("id") if isinstance(value, dict) else None
    if identifier is None:
        return f"{prefix}[{key}]"
    if prefix in ("loops", "resources"):
        return f"{prefix.removesuffix('s')} {format_value(identifier)}:"
    return f"{prefix}[{format_value(identifier)}]"


def _convert_scalar(value: Any, expected_type: type) -> object:
    """Return `value` as `expected_type`, or None if that is impossible or ambiguous."""
    value_type = type(value)
    try:
        if expected_type is schema.StrType and value_type in (str, int):
            return str(value)
        if expected_type is schema.FloatType and value_type in (str, int, float):
            return float(value)
        if expected_type is schema.IntType and value_type in (str, int, float):
            if value_type is int:
                return value
            return int(float(value)) if float(value).is_integer() else None
        if expected_type is schema.BoolType and value_type in (str, bool):
            return _BOOLEANS.get(str(value).lower())
    except (ValueError, OverflowError):
        pass
    return None


def _find_violated_bound(number: Any, expected: schema.FloatType | schema.IntType) -> str | None:
    for attribute, compare, description in _BOUNDS:
        if (bound := getattr(expected, attribute)) is not None and not compare(number, bound):
            return f"{description} {bound:g}"
    return None


class _Converter:
    """Collects problems. The converted value is meaningful only if there are none."""

    def __init__(self, name: str, has_secrets: bool, aliased_ids: Set[int]) -> None:
        self.problems: list[str] = []
        self._name = name
        self._has_secrets = has_secrets
        self._aliased_ids = aliased_ids
        # By the identities of a container and its type, so that a YAML alias costs no time or memory.
        self._containers: dict[tuple[int, int], object] = {}

    def convert_value(self, value: Any, expected: Any, path: _Path) -> Any:
        expected_type = type(expected)
        if value is BLANK:  # A forgotten value, or a template's unset variable, must not remove a limit.
            self._report_problem(path, " is blank: write its value, or remove it")
        elif expected_type in _SCALAR_DESCRIPTIONS:
            scalar = _convert_scalar(value, expected_type)
            if scalar is None:
                self._report_mismatch(path, value, _SCALAR_DESCRIPTIONS[expected_type], is_scalar=True)
            elif type(scalar) in (float, int) and (bound := _find_violated_bound(scalar, expected)):
                self._report_mismatch(path, scalar, bound, is_scalar=True)
            return scalar
        elif expected_type is schema.UnionType:
            return None if value is None else self.convert_value(value, expected.types[0], path)
        elif expected_type is schema.LiteralType or expected_type is schema.EnumType:
            choices = expected.values if expected_type is schema.LiteralType else tuple(expected.cls)
            choice = match_choice(str(value), choices) if type(value) in (str, int) else None
            if choice is None:
                self._report_mismatch(path, value, "one of " + ", ".join(map(str, choices)), is_scalar=True)
            return choice
        elif id(value) in self._aliased_ids:
            key = id(value), id(expected)
            if key not in self._containers:
                self._containers[key] = self._convert_container(value, expected, path)
            return self._containers[key]
        else:
            return self._convert_container(value, expected, path)
        return None

    def _convert_container(self, value: Any, expected: Any, path: _Path) -> object:
        if isinstance(expected, schema.StructType | schema.DictType):
            if not isinstance(value, dict):
                self._report_mismatch(path, value, "a mapping")
                return None
            if isinstance(expected, schema.StructType):
                return self._convert_struct(value, expected, path)
            return {
                key: self.convert_value(item, expected.value_type, (path, key, item))
                for key, item in value.items()
            }
        item_types = expected.item_types if isinstance(expected, schema.TupleType) else ()
        if not isinstance(value, list) or (item_types and len(value) != len(item_types)):
            self._report_mismatch(path, value, f"a list of {len(item_types)}" if item_types else "a list")
            return None
        items = [
            self.convert_value(
                item, item_types[index] if item_types else expected.item_type, (path, index, item)
            )
            for index, item in enumerate(value)
        ]
        return items if isinstance(expected, schema.ListType) else tuple(items)

    def _convert_struct(self, mapping: dict[str, object], expected: schema.StructType, path: _Path) -> object:
        arguments = {}
        for field in expected.fields:
            name = field.name
            if name in mapping:
                arguments[name] = self.convert_value(mapping[name], field.type, (path, name, None))
            elif field.required:
                self._report_problem(path, f": the required field {name!r} is missing")
        if len(arguments) < len(mapping) and expected.forbid_unknown_fields:
            names = [field.name for field in expected.fields]
            for key in (key for key in mapping if key not in arguments):
                matches = difflib.get_close_matches(key[:100].lower(), names, n=1)
                hint = f"did you mean {matches[0]!r}?" if matches else f"the fields are {', '.join(names)}"
                detail = "" if self._has_secrets else f" with value {format_value(mapping[key])}"
                self._report_problem(
                    path, f": unknown field {format_value(redact_urls(key))}{detail}; {hint}"
                )
        try:
            return None if self.problems else expected.cls(**arguments)
        except ValueError as error:
            problem = f": {error}"
        self._report_problem(path, problem)
        return None

    def _report_mismatch(self, path: _Path, value: object, requirement: str, is_scalar: bool = False) -> None:
        is_hidden = self._has_secrets and not (is_scalar and isinstance(value, str | int | float))
        subject = "" if is_hidden else f" is {format_value(value)}:"
        self._report_problem(path, f"{subject} must be {requirement}")

    def _report_problem(self, path: _Path, suffix: str) -> None:
        self.problems.append((_format_path(path).removesuffix(":") or self._name) + suffix)
        if len(self.problems) > MAX_REPORTED_PROBLEMS:
            raise_problems(self.problems)
