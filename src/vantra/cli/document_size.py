"""Keeps the JSON documents that one command writes within the size that another reads."""

import sys


def _shorten_number(text: str) -> float:
    return int(text[:-2]) if text.endswith(".0") and text != "-0.0" else float(text)


def fit_size_limit(indented: bytes, name: str) -> bytes:
    """Return the JSON `indented` with a final newline, in its shortest form if it is too large."""
    import msgspec

    from vantra.documents.loading import MAX_DOCUMENT_BYTES

    if len(indented) < MAX_DOCUMENT_BYTES:
        return indented + b"\n"
    compact = msgspec.json.encode(msgspec.json.Decoder(float_hook=_shorten_number).decode(indented)) + b"\n"
    if len(compact) > MAX_DOCUMENT_BYTES:
        print(
            f"Warning: the {name} exceeds the size limit of {MAX_DOCUMENT_BYTES // 2**20} MiB "
            f"even without whitespace ({len(compact):,} bytes), so no command accepts this output.",
            file=sys.stderr,
        )
    return compact
