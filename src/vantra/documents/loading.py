"""The one loader of every YAML and JSON file format."""

import contextlib
import json
import os
import re
from collections import Counter
from collections.abc import Callable, Iterator
from typing import TypeVar

import msgspec

from vantra.documents.conversion import convert_document
from vantra.documents.errors import DocumentError, DocumentSyntaxError, format_value
from vantra.documents.yaml_document import Document, parse_yaml

MAX_DOCUMENT_BYTES = 512 * 2**20
MAX_YAML_BYTES = 160 * 2**20  # Its parser needs several times the memory and the time of JSON's.
EXCERPT_RADIUS = 40
MIN_DIRECT_BYTES = 2**16

# Common causes of a syntax error, which the parsers' messages do not name.
_SYNTAX_HINTS = {
    re.compile(r"^ *\t"): "is indented with a tab: use spaces",
    re.compile(r"(^[ -]*|:)\xa0"): "has a no-break space: use an ordinary space",
    re.compile(r"^\s*```"): "is a Markdown fence: remove it",
    re.compile(r"^\s*//"): "starts with //: only YAML has comments, and they start with #",
}

_Record = TypeVar("_Record", bound=msgspec.Struct)


def load_document(
    path: str | os.PathLike[str],
    record_type: type[_Record],
    name: str,
    validate: Callable[[_Record], object] | None = None,
    has_secrets: bool = False,
    max_bytes: int = MAX_DOCUMENT_BYTES,
) -> _Record:
    """Like `parse_document`, for a file. Each problem, also one of `validate`, starts with `path`."""
    with prefix_problems(path, name):
        record = parse_document(read_document(path, max_bytes), record_type, name, has_secrets, max_bytes)
        if validate:
            validate(record)
    return record


def read_document(path: str | os.PathLike[str], max_bytes: int = MAX_DOCUMENT_BYTES) -> bytes:
    """Return enough of the file for `parse_document` to refuse one that is too large."""
    with open(path, "rb") as file:
        return file.read(max_bytes + 1)


@contextlib.contextmanager
def prefix_problems(path: str | os.PathLike[str], name: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise DocumentError(f"{path}: cannot read the {name}: {error.strerror}") from None
    except DocumentError as error:
        raise DocumentError(*(f"{path}: {problem}" for problem in error.problems)) from None


def parse_document(
    data: bytes,
    record_type: type[_Record],
    name: str,
    has_secrets: bool = False,
    max_bytes: int = MAX_DOCUMENT_BYTES,
) -> _Record:
    """Return the record in UTF-8 `data`, or raise `DocumentError`.

    Messages call the document `name`. With `has_secrets`, they quote no text that may be a credential.
    """
    if len(data) > max_bytes:
        raise DocumentError(f"the {name} exceeds the size limit of {max_bytes // 2**20} MiB")
    if len(data) >= MIN_DIRECT_BYTES and (record := _decode_canonical_json(data, record_type)):
        return record
    try:
        text = data.decode("utf-8-sig")
        document = _parse_text(text)
        if document.root is None:
            raise DocumentError(f"the {name} is empty")
        if not document.aliased_ids:  # The fast path. It would copy the target of each YAML alias.
            with contextlib.suppress(msgspec.ValidationError):
                return msgspec.convert(document.root, record_type)
        return convert_document(document, record_type, name, has_secrets)
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise DocumentError(
            f"line {line_number}: byte {error.object[error.start]:#04x} is not UTF-8; save the file as UTF-8"
        ) from None
    except UnicodeEncodeError as error:
        raise DocumentError(f"the string {format_value(error.object)} has an unpaired surrogate") from None
    except DocumentSyntaxError as error:
        position = _describe_position(text, error.index, has_secrets)
        hint = _find_syntax_hint(text, error.index, error.format_name)
        raise DocumentError(f"invalid {error.format_name} at {position}: {error}{hint}") from None


def _decode_canonical_json(data: bytes, record_type: type[_Record]) -> _Record | None:
    """Decode a document that this program has written, in a fifth of the time and memory.

    msgspec accepts duplicate keys, which only the comparison with its own encoding excludes.
    """
    with contextlib.suppress(msgspec.DecodeError, UnicodeError, RecursionError):
        record = msgspec.json.decode(data, type=record_type)
        encoded = msgspec.json.encode(record)
        if data.startswith(encoded) and not data[len(encoded) :].strip():
            return record
    return None


def _describe_position(text: str, index: int, has_secrets: bool) -> str:
    line_number, line_start = text.count("\n", 0, index) + 1, text.rfind("\n", 0, index) + 1
    position = f"line {line_number}, column {index - line_start + 1}"
    excerpt = text[max(line_start, index - EXCERPT_RADIUS) : index + EXCERPT_RADIUS].partition("\n")[0]
    if has_secrets:  # Only invisible characters, such as a tab or a no-break space.
        excerpt = "".join(character for character in excerpt.rstrip("\r") if not character.isprintable())
    return f"{position}, near {format_value(excerpt)}" if excerpt else position


def _find_syntax_hint(text: str, index: int, format_name: str) -> str:
    """Search the line of `index` and the two before it, because a parser can notice an error late."""
    line_number, end = text.count("\n", 0, index) + 1, text.find("\n", index)
    lines = text[: end if end >= 0 else None].rsplit("\n", 3)[-3:]
    for distance, line in enumerate(reversed(lines)):
        if format_name == "JSON":  # JSON allows tabs.
            line = line.replace("\t", " ")
        for pattern, hint in _SYNTAX_HINTS.items():
            if pattern.search(line):
                return f"; line {line_number - distance} {hint}"
    return ""


def _parse_text(text: str) -> Document:
    if not text.lstrip().startswith("{"):
        if len(text) > MAX_YAML_BYTES:
            raise DocumentError(f"a YAML document may have {MAX_YAML_BYTES // 2**20} MiB; use JSON")
        return parse_yaml(text)
    try:
        return Document(json.loads(text, object_pairs_hook=_build_unique_mapping))
    except DocumentError:
        raise
    except json.JSONDecodeError as error:
        if len(text) <= MAX_YAML_BYTES:
            with contextlib.suppress(DocumentSyntaxError):  # A YAML flow mapping starts with `{` too.
                return parse_yaml(text)
        raise DocumentSyntaxError("JSON", error.pos, error.msg) from None
    except (ValueError, RecursionError) as error:
        raise DocumentError(f"invalid JSON: {error}") from None


def _build_unique_mapping(pairs: list[tuple[str, object]]) -> dict[str, object]:
    mapping = dict(pairs)
    if len(mapping) < len(pairs):
        [(duplicate, _)] = Counter(key for key, _ in pairs).most_common(1)
        location = f" in the object with id {format_value(mapping['id'])}" if "id" in mapping else ""
        raise DocumentError(f"duplicate key {format_value(duplicate)}{location}")
    return mapping
