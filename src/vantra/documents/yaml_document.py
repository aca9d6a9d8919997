"""Parses YAML into dicts, lists, strings, None and `BLANK`.

Scalars remain strings so that the schema determines their type. PyYAML's YAML 1.1 resolver
would read `1e-3` as a string, the id `no` as False and the id `010` as 8, and its constructor
silently keeps the last of two equal keys.
"""

from collections.abc import Set
from typing import Any, NamedTuple, NoReturn

import yaml

from vantra.documents.errors import BLANK, DocumentError, DocumentSyntaxError, format_value

MAX_DEPTH = 32
MAX_EXPANDED_NODES = 20_000_000

_NULL_SPELLINGS = {"": BLANK, "~": None, "null": None, "Null": None, "NULL": None}
_MERGE_KEY = "<<"
_STANDARD_TAGS = frozenset(
    f"tag:yaml.org,2002:{name}" for name in ("str", "int", "float", "bool", "map", "seq")
)


class Document(NamedTuple):
    root: object  # None if the text has no document.
    aliased_ids: Set[int] = frozenset()  # The `id` of each value that may occur more than once.


def parse_yaml(text: str) -> Document:
    try:
        return _DocumentBuilder(text).build_document()
    except yaml.MarkedYAMLError as error:
        # The scanner notices a malformed token only at its end, which may be on a later line.
        mark = (
            error.context_mark if isinstance(error, yaml.scanner.ScannerError) else None
        ) or error.problem_mark
        index = mark.index if mark else 0
        raise DocumentSyntaxError("YAML", index, f"{error.problem} {error.context or ''}".rstrip()) from None
    except yaml.YAMLError as error:
        raise DocumentError(f"invalid YAML: {error}") from None


def _reject_event(event: Any, problem: str) -> NoReturn:
    raise DocumentError(f"line {event.start_mark.line + 1}: {problem}")


class _DocumentBuilder:
    def __init__(self, text: str) -> None:
        self._get_event: Any = yaml.CSafeLoader(text).get_event
        self._anchors: dict[str, tuple[object, int]] = {}  # The value and its expanded node count.
        self._node_count = 0
        self._aliased_ids: set[int] = set()

    def build_document(self) -> Document:
        document = None
        while not isinstance(event := self._get_event(), yaml.StreamEndEvent):
            if isinstance(event, yaml.DocumentStartEvent):
                value = self._build_node(self._get_event(), 0)
                if value is None or value is BLANK:
                    continue
                if document is not None:
                    _reject_event(event, "a second YAML document starts here; the file must have one")
                document = value
        return Document(document, self._aliased_ids)

    def _build_node(self, event: Any, depth: int) -> object:
        event_type = type(event)
        if event_type is yaml.AliasEvent:
            return self._resolve_alias(event)
        if event.tag is not None and event.tag not in _STANDARD_TAGS:
            _reject_event(event, f"the tag {format_value(event.tag)} is not supported")
        initial_node_count = self._node_count
        self._node_count += 1
        value: object
        if event_type is yaml.ScalarEvent:
            value = _NULL_SPELLINGS.get(event.value, event.value) if event.implicit[0] else event.value
        elif depth >= MAX_DEPTH:
            _reject_event(event, f"nesting exceeds the limit of {MAX_DEPTH} levels")
        elif event_type is yaml.MappingStartEvent:
            value = self._build_mapping(depth + 1)
        else:
            value = self._build_sequence(depth + 1)
        if event.anchor is not None:
            self._anchors[event.anchor] = value, self._node_count - initial_node_count
        return value

    def _resolve_alias(self, event: Any) -> object:
        if event.anchor not in self._anchors:
            _reject_event(event, f"the alias {format_value(event.anchor)} is undefined or recursive")
        value, node_count = self._anchors[event.anchor]
        self._aliased_ids.add(id(value))
        self._node_count += node_count
        if self._node_count > MAX_EXPANDED_NODES:
            _reject_event(event, f"aliases expand past the limit of {MAX_EXPANDED_NODES:,} nodes")
        return value

    def _build_sequence(self, depth: int) -> list[object]:
        items = []
        while type(event := self._get_event()) is not yaml.SequenceEndEvent:
            items.append(self._build_node(event, depth))
        return items

    def _build_mapping(self, depth: int) -> dict[str, object]:
        mapping: dict[str, object] = {}
        while type(event := self._get_event()) is not yaml.MappingEndEvent:
            key = self._build_node(event, depth)
            if not isinstance(key, str):
                _reject_event(event, f"the key {format_value(key)} must be a string")
            if key in mapping:
                _reject_event(event, f"duplicate key {format_value(key)}")
            mapping[key] = self._build_node(self._get_event(), depth)
        if _MERGE_KEY in mapping:
            merged = mapping.pop(_MERGE_KEY)
            for defaults in merged if isinstance(merged, list) else [merged]:
                if not isinstance(defaults, dict):
                    _reject_event(event, f"'<<' must merge a mapping, not {format_value(defaults)}")
                self._aliased_ids.update(map(id, defaults.values()))
                mapping = defaults | mapping
        return mapping
