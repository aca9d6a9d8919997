"""Converts a parsed document to a `Fleet`, with errors that name the loop, field and value.

msgspec reports only the first error, by array index and without the value, and cannot read
YAML's spellings of scalars. This module traverses msgspec's description of the model instead.
"""

import difflib
from typing import Any

import msgspec
from msgspec import inspect as schema

from vantra.fleet.errors import MAX_REPORTED_PROBLEMS, format_value, raise_problems
from vantra.fleet.model import Fleet

# A linked list of (parent, field name or index, value), so that a descent costs one tuple.
_Path = tuple["_Path", str | int, object] | None

_BOOLEANS = {"true": True, "yes": True, "on": True, "false": False, "no": False, "off": False}
_SCALAR_DESCRIPTIONS: dict[type, str] = {
    schema.StrType: "a string",
    schema.FloatType: "a number, such as 0.5 or 1e-3, without a unit",
    schema.IntType: "an integer",
    schema.BoolType: "true or false",
}


def convert_document(document: object) -> Fleet:
    """Return the fleet that `document` describes. Only its structure and types are checked."""
    try:
        return msgspec.convert(document, Fleet)
    except msgspec.ValidationError:
        converter = _Converter()
    fleet: Fleet = converter.convert_value(document, schema.type_info(Fleet), None)
    raise_problems(converter.problems)
    return fleet


def _format_path(path: _Path) -> str:
    """Return a location such as `loop 'a': channels['temp'].goal`."""
    if path is None:
        return "fleet"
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
            return int(float(value)) if float(value).is_integer() else None
        if expected_type is schema.BoolType and value_type in (str, bool):
            return _BOOLEANS.get(str(value).lower())
    except (ValueError, OverflowError):
        pass
    return None


class _Converter:
    """Collects problems. The converted value is meaningful only if there are none."""

    def __init__(self) -> None:
        self.problems: list[str] = []

    def convert_value(self, value: Any, expected: Any, path: _Path) -> Any:
        expected_type = type(expected)
        if expected_type in _SCALAR_DESCRIPTIONS:
            if (scalar := _convert_scalar(value, expected_type)) is not None:
                return scalar
            description = _SCALAR_DESCRIPTIONS[expected_type]
        elif expected_type is schema.UnionType:  # Every union in the model is `X | None`.
            return None if value is None else self.convert_value(value, expected.types[0], path)
        elif expected_type is schema.LiteralType:
            if value in expected.values:
                return value
            description = "one of " + ", ".join(expected.values)
        elif expected_type is schema.VarTupleType:
            if isinstance(value, list):
                return tuple(
                    self.convert_value(item, expected.item_type, (path, index, item))
                    for index, item in enumerate(value)
                )
            description = "a list"
        elif not isinstance(value, dict):
            description = "a mapping"
        elif expected_type is schema.DictType:
            return {
                key: self.convert_value(item, expected.value_type, (path, key, item))
                for key, item in value.items()
            }
        else:
            return self._convert_struct(value, expected, path)
        self._report_problem(path, f" is {format_value(value)}: must be {description}")
        return None

    def _convert_struct(self, mapping: dict[str, object], expected: schema.StructType, path: _Path) -> object:
        arguments = {}
        for field in expected.fields:
            name = field.name
            if name in mapping:
                arguments[name] = self.convert_value(mapping[name], field.type, (path, name, None))
            elif field.required:
                self._report_problem(path, f": the required field {name!r} is missing")
        if len(arguments) < len(mapping):
            names = [field.name for field in expected.fields]
            for key in (key for key in mapping if key not in arguments):
                matches = difflib.get_close_matches(key[:100].lower(), names, n=1)
                hint = f"did you mean {matches[0]!r}?" if matches else f"the fields are {', '.join(names)}"
                self._report_problem(
                    path,
                    f": unknown field {format_value(key)} with value {format_value(mapping[key])}; {hint}",
                )
        return None if self.problems else expected.cls(**arguments)

    def _report_problem(self, path: _Path, suffix: str) -> None:
        self.problems.append(_format_path(path).removesuffix(":") + suffix)
        if len(self.problems) > MAX_REPORTED_PROBLEMS:
            raise_problems(self.problems)
