"""Reads a validated fleet from YAML or JSON."""

import json
import os
from collections import Counter

from vantra.fleet.conversion import convert_document
from vantra.fleet.errors import FleetError, format_value
from vantra.fleet.model import Fleet
from vantra.fleet.validation import validate_fleet
from vantra.fleet.yaml_document import parse_yaml

__all__ = ["MAX_FLEET_BYTES", "FleetError", "load_fleet", "parse_fleet"]

MAX_FLEET_BYTES = 64 * 2**20


def load_fleet(path: str | os.PathLike[str]) -> Fleet:
    """Return the validated fleet in the file. Each problem of a `FleetError` starts with `path`."""
    try:
        with open(path, "rb") as file:
            return parse_fleet(file.read(MAX_FLEET_BYTES + 1))
    except OSError as error:
        raise FleetError(f"{path}: cannot read the fleet: {error.strerror}") from None
    except FleetError as error:
        raise FleetError(*(f"{path}: {problem}" for problem in error.problems)) from None


def parse_fleet(data: bytes) -> Fleet:
    """Return the validated fleet in UTF-8 `data`: JSON if it starts with `{`, otherwise YAML."""
    if len(data) > MAX_FLEET_BYTES:
        raise FleetError(f"the fleet exceeds the size limit of {MAX_FLEET_BYTES // 2**20} MiB")
    try:
        text = data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise FleetError(
            f"line {line_number}: byte {error.object[error.start]:#04x} is not UTF-8; save the file as UTF-8"
        ) from None
    document = _parse_json(text) if text.lstrip().startswith("{") else parse_yaml(text)
    if document is None:
        raise FleetError("the fleet is empty: it must be a mapping with 'resources' and 'loops'")
    try:
        fleet = convert_document(document)
    except UnicodeEncodeError as error:
        raise FleetError(f"the string {format_value(error.object)} has an unpaired surrogate") from None
    validate_fleet(fleet)
    return fleet


def _parse_json(text: str) -> object:
    try:
        return json.loads(text, object_pairs_hook=_build_unique_mapping)
    except FleetError:
        raise
    except json.JSONDecodeError as error:
        excerpt = format_value(text[max(0, error.pos - 20) : error.pos + 20])
        raise FleetError(
            f"invalid JSON at line {error.lineno}, column {error.colno}, near {excerpt}: {error.msg}"
        ) from None
    except (ValueError, RecursionError) as error:
        raise FleetError(f"invalid JSON: {error}") from None


def _build_unique_mapping(pairs: list[tuple[str, object]]) -> dict[str, object]:
    mapping = dict(pairs)
    if len(mapping) < len(pairs):
        [(duplicate, _)] = Counter(key for key, _ in pairs).most_common(1)
        values = [value for key, value in pairs if key == duplicate]
        location = f" in the object with id {format_value(mapping['id'])}" if "id" in mapping else ""
        raise FleetError(
            f"duplicate key {format_value(duplicate)}{location}, with values {format_value(values)}"
        )
    return mapping
