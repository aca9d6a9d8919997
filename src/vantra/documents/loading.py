"""The one loader of every YAML and JSON file format."""

import contextlib
import json
import os
from collections import Counter
from collections.abc import Callable
from typing import TypeVar

import msgspec

from vantra.documents.conversion import convert_document
from vantra.documents.errors import DocumentError, DocumentSyntaxError, format_value
from vantra.documents.yaml_document import Document, parse_yaml

MAX_DOCUMENT_BYTES = 160 * 2**20
EXCERPT_RADIUS = 40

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
    try:
        with open(path, "rb") as file:
            record = parse_document(file.read(max_bytes + 1), record_type, name, has_secrets, max_bytes)
        if validate:
            validate(record)
    except OSError as error:
        raise DocumentError(f"{path}: cannot read the {name}: {error.strerror}") from None
    except DocumentError as error:
        raise DocumentError(*(f"{path}: {problem}" for problem in error.problems)) from None
    return record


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
        raise DocumentError(f"invalid {error.format_name} at {position}: {error}") from None


def _describe_position(text: str, index: int, has_secrets: bool) -> str:
    line_number, line_start = text.count("\n", 0, index) + 1, text.rfind("\n", 0, index) + 1
    position = f"line {line_number}, column {index - line_start + 1}"
    excerpt = text[max(line_start, index - EXCERPT_RADIUS) : index + EXCERPT_RADIUS].partition("\n")[0]
    if has_secrets:  # Only invisible characters, such as a tab or a no-break space.
        excerpt = "".join(character for character in excerpt.rstrip("\r") if not character.isprintable())
    return f"{position}, near {format_value(excerpt)}" if excerpt else position


def _parse_text(text: str) -> Document:
    if not text.lstrip().startswith("{"):
        return parse_yaml(text)
    try:
        return Document(json.loads(text, object_pairs_hook=_build_unique_mapping))
    except DocumentError:
        raise
    except json.JSONDecodeError as error:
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
