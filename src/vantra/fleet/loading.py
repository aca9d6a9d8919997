"""Reads a validated fleet from YAML or JSON."""

import os

from vantra.documents.loading import MAX_DOCUMENT_BYTES, load_document, parse_document
from vantra.fleet.model import Fleet
from vantra.fleet.validation import validate_fleet

MAX_FLEET_BYTES = MAX_DOCUMENT_BYTES


def load_fleet(path: str | os.PathLike[str]) -> Fleet:
    return load_document(path, Fleet, "fleet", validate_fleet)


def parse_fleet(data: bytes) -> Fleet:
    fleet = parse_document(data, Fleet, "fleet")
    validate_fleet(fleet)
    return fleet
