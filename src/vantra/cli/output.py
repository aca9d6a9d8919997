"""Plain-text output. Values are never truncated, wrapped or interpreted as markup."""

import json
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime
from typing import Any

from rich.cells import cell_len


def print_json(value: object) -> None:
    print(json.dumps(value, indent=2))


def escape_text(text: str) -> str:
    """Escape control characters, so that stored text cannot drive the terminal."""
    return text if text.isprintable() else "".join(c if c.isprintable() else repr(c)[1:-1] for c in text)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]], empty_message: str = "") -> None:
    lines = [[format_value(value) for value in row] for row in rows]
    if not lines:
        print(empty_message)
        return
    if headers:
        lines.insert(0, [header.upper() for header in headers])
    widths = [max(map(cell_len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        cells = (cell + " " * (width - cell_len(cell)) for cell, width in zip(line, widths, strict=True))
        print("  ".join(cells).rstrip())


def print_page_footer(page: Mapping[str, Any]) -> None:
    if page["next_cursor"]:
        total = f" of {page['total_count']}" if page["total_count"] else ""
        print(f"\nThe first {len(page['items'])}{total} results; --limit 0 shows all.")


def print_fields(fields: Mapping[str, object]) -> None:
    """Print one name and value per line, except values that are None."""
    print_table((), [(f"{name}:", value) for name, value in fields.items() if value is not None])


def format_value(value: object) -> str:
    match value:
        case None | "" | []:
            return "-"
        case bool():
            return "yes" if value else "no"
        case float():
            return f"{value:.0f}" if 1e4 <= abs(value) < 1e12 else f"{value:.4g}"
        case list():
            return ", ".join(map(format_value, value))
        case dict():
            return ", ".join(f"{escape_text(key)}={format_value(item)}" for key, item in value.items()) or "-"
    return escape_text(str(value))


def format_setpoints(values: Mapping[str, float]) -> str:
    return " ".join(f"{name}={value:.10g}" for name, value in values.items())


def format_time(service_time: float | None) -> str | None:
    return None if service_time is None else f"{datetime.fromtimestamp(service_time, UTC):%Y-%m-%d %H:%M:%S}Z"


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("d", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.0f} {unit}"
    return f"{max(0.0, seconds):.0f} s"


def format_sample(names: Sequence[str], limit: int = 20) -> str:
    suffix = f" and {len(names) - limit} more (--json lists all)" if len(names) > limit else ""
    return ", ".join(names[:limit]) + suffix
