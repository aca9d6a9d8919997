"""Streaming encoders for CSV, JSON Lines and GraphML. Each yields about one chunk per batch."""

from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterable, Sequence
from functools import lru_cache, partial
from operator import itemgetter
from typing import Any
from xml.sax.saxutils import escape, quoteattr

import msgspec

from vantra.protocol.verdicts import TimeSpan
from vantra.protocol.views import BoundRow, EffectRow, LoopSummary, VerdictFields, VerdictRow, VerdictView

_EMPTY_CELL = msgspec.Raw(b"")
_FORMULA_PREFIXES = tuple("=+-@'\uff1d\uff0b\uff0d\uff20")
# Columns keep their positions across releases, so new ones follow `tokens`. The last cell is quoted unless
# it is empty, so that a row without its last bytes is invalid.
_LAST_COLUMNS = {
    name: index
    for index, name in enumerate(
        (
            *("tokens", "probe_count", "effects", "bounds", "unheld_loops", "covered_pushes"),
            *("longest_push_seconds", "is_provisional", "covered_hours", "evidence_spans", "earlier_bounds"),
            *("revised_at", "noise_units", "parameter_amplitudes"),
        ),
        1,
    )
}
_RATE_COLUMN = {"rate_per_hour": len(_LAST_COLUMNS) + 2}  # It follows the `is_outdated` of a `VerdictRow`.

_GRAPHML_NODE_TYPES = {"kind": "string", "owner": "string"}
_GRAPHML_EDGE_TYPES = {
    **dict.fromkeys(("channel", "unit", "goal", "resources", "push_values"), "string"),
    **dict.fromkeys(("effects", "unheld_loops"), "string"),
    **dict.fromkeys(("harmful", "is_outdated"), "boolean"),
    **dict.fromkeys(("effect", "effect_error", "percent", "rise", "fall", "threshold"), "double"),
    **dict.fromkeys(("amplitude", "p_value", "decided_at", "rate_per_hour"), "double"),
    **dict.fromkeys(("token", "sweep_id"), "long"),
}

_encoder = msgspec.json.Encoder()


async def encode_json_lines(batches: AsyncIterable[Sequence[VerdictFields]]) -> AsyncIterator[bytes]:
    async for batch in batches:
        yield _encoder.encode_lines(batch)


async def encode_csv(
    batches: AsyncIterable[Sequence[VerdictFields]], row_type: type[VerdictFields]
) -> AsyncIterator[bytes]:
    encoder = CsvEncoder(row_type)
    yield encoder.header
    async for batch in batches:
        yield encoder.encode_rows(batch)


class CsvEncoder:
    """Encodes RFC 4180 CSV with one column per field of `row_type`.

    A row is encoded as a JSON array without its brackets, because the csv module spends most of its time
    in `repr(float)`. Cells that JSON would encode differently from CSV are passed as `Raw` bytes.
    """

    def __init__(self, row_type: type[msgspec.Struct]) -> None:
        # A `VerdictView` has had this column since the first release.
        order = _LAST_COLUMNS | ({"is_outdated": len(_LAST_COLUMNS) + 1} if row_type is VerdictRow else {})
        order |= _RATE_COLUMN
        fields = sorted(msgspec.structs.fields(row_type), key=lambda field: order.get(field.name, 0))
        self.header = ",".join(field.name for field in fields).encode() + b"\r\n"
        self._reorder_columns = itemgetter(
            *(row_type.__struct_fields__.index(field.name) for field in fields)
        )
        self._converters: list[Callable[[Any], Iterable[object]]] = [
            _CSV_CONVERTERS.get(field.type, partial(map, _format_any_cell)) for field in fields
        ]
        self._converters[-2:] = [partial(map, _quote_last_cell)] * 2  # The last one is mostly empty.

    def encode_rows(self, rows: Sequence[msgspec.Struct]) -> bytes:
        if not rows:
            return b""
        columns = self._reorder_columns(list(zip(*map(msgspec.structs.astuple, rows), strict=True)))
        cells = [convert(column) for convert, column in zip(self._converters, columns, strict=True)]
        return b"\r\n".join([_encoder.encode(row)[1:-1] for row in zip(*cells, strict=True)]) + b"\r\n"


@lru_cache(maxsize=65536)
def _quote_text(text: str) -> msgspec.Raw:
    """Quote a cell. An apostrophe keeps a spreadsheet from evaluating it as a formula."""
    prefix = "'" if text.lstrip().startswith(_FORMULA_PREFIXES) else ""
    return msgspec.Raw(('"' + prefix + text.replace('"', '""') + '"').encode())


def _quote_json_lists(column: Sequence[Sequence[object]]) -> Iterable[msgspec.Raw]:
    lines = _encoder.encode_lines(column).replace(b'"', b'""')
    return map(msgspec.Raw, (b'"' + lines.replace(b"\n", b'"\n"')).split(b"\n")[:-1])


def _quote_last_cell(value: object) -> msgspec.Raw:
    text = value if isinstance(value, str) else _encoder.encode(value).decode()
    return _EMPTY_CELL if value is None else _quote_text(text)


def _format_any_cell(value: object) -> object:
    if value is None:
        return _EMPTY_CELL
    if isinstance(value, int | float):
        return value
    return _quote_text(value if isinstance(value, str) else _encoder.encode(value).decode())


# By field type; each converts a whole column.
_CSV_CONVERTERS: dict[object, Callable[[Any], Iterable[object]]] = {
    **dict.fromkeys((bool, int, float), iter),
    float | None: lambda column: [_EMPTY_CELL if value is None else value for value in column],
    str: partial(map, _quote_text),
    **dict.fromkeys(
        (tuple[int, ...], tuple[str, ...], tuple[TimeSpan, ...], Sequence[EffectRow], Sequence[BoundRow]),
        _quote_json_lists,
    ),
}
ROW_ENCODERS: dict[str, Callable[[Sequence[msgspec.Struct]], bytes]] = {
    "csv": CsvEncoder(VerdictRow).encode_rows,
    "jsonl": _encoder.encode_lines,
}


async def encode_graphml(
    loops: Sequence[LoopSummary], batches: AsyncIterable[Sequence[VerdictView]]
) -> AsyncIterator[bytes]:
    """Encode a directed graph with one edge per coupling. Its nodes are `loops` and all edges' ends."""
    keys = "".join(
        f'<key id="{name}" for="{scope}" attr.name="{name}" attr.type="{value_type}"/>\n'
        for scope, types in (("node", _GRAPHML_NODE_TYPES), ("edge", _GRAPHML_EDGE_TYPES))
        for name, value_type in types.items()
    )
    yield (
        '<?xml version="1.0" encoding="UTF-8"?>\n<graphml xmlns="http://graphml.graphdrawing.org/xmlns">\n'
        f'{keys}<graph edgedefault="directed">\n'
    ).encode()
    for start in range(0, len(loops), 1000):
        yield "".join(map(_format_node, loops[start : start + 1000])).encode()
    node_ids = {loop.id for loop in loops}
    async for batch in batches:
        elements = []
        for view in batch:
            for loop_id, owner in ((view.sender, view.sender_owner), (view.receiver, view.receiver_owner)):
                if loop_id not in node_ids:
                    node_ids.add(loop_id)
                    elements.append(_format_node(LoopSummary(loop_id, "", owner, ())))
            ends = f"source={quoteattr(view.sender)} target={quoteattr(view.receiver)}"
            elements.append(f"<edge {ends}>{_format_data(view, _GRAPHML_EDGE_TYPES)}</edge>\n")
        yield "".join(elements).encode()
    yield b"</graph>\n</graphml>\n"


def _format_node(loop: LoopSummary) -> str:
    return f"<node id={quoteattr(loop.id)}>{_format_data(loop, _GRAPHML_NODE_TYPES)}</node>\n"


def _format_data(item: object, types: dict[str, str]) -> str:
    elements = []
    for name in types:
        value = getattr(item, name)
        text = value if isinstance(value, str) else _encoder.encode(value).decode().removeprefix("null")
        if text:
            elements.append(f'<data key="{name}">{escape(text)}</data>')
    return "".join(elements)
