"""Streaming encoders for CSV, JSON Lines and GraphML. Each yields about one chunk per batch."""

from collections.abc import AsyncIterable, AsyncIterator, Sequence
from functools import lru_cache
from operator import attrgetter
from xml.sax.saxutils import escape, quoteattr

import msgspec

from vantra.protocol.views import LoopSummary, VerdictRow, VerdictView

_VERDICT_TEXT_COLUMNS = ("sender", "receiver", "channel")
_COUPLING_TEXT_COLUMNS = (*_VERDICT_TEXT_COLUMNS, "unit", "goal", "sender_owner", "receiver_owner")
_COUPLING_JSON_COLUMNS = ("resources", "push_values", "neutral_values")
_FORMULA_PREFIXES = tuple("=+-@'\uff1d\uff0b\uff0d\uff20")

_GRAPHML_NODE_TYPES = {"kind": "string", "owner": "string"}
_GRAPHML_EDGE_TYPES = {
    **dict.fromkeys(("channel", "unit", "goal", "resources", "push_values"), "string"),
    **dict.fromkeys(("harmful", "is_outdated"), "boolean"),
    **dict.fromkeys(("effect", "effect_error", "percent", "rise", "fall", "threshold"), "double"),
    **dict.fromkeys(("amplitude", "p_value", "decided_at"), "double"),
    **dict.fromkeys(("token", "sweep_id"), "long"),
}

_encoder = msgspec.json.Encoder()


async def encode_json_lines(batches: AsyncIterable[Sequence[VerdictRow]]) -> AsyncIterator[bytes]:
    async for batch in batches:
        yield _encoder.encode_lines(batch)


async def encode_csv(
    batches: AsyncIterable[Sequence[VerdictRow]], row_type: type[VerdictRow]
) -> AsyncIterator[bytes]:
    """Encode RFC 4180 CSV with one column per field of `row_type`: text, then numbers, then `tokens`."""
    text_columns = _COUPLING_TEXT_COLUMNS if row_type is VerdictView else _VERDICT_TEXT_COLUMNS
    json_columns = _COUPLING_JSON_COLUMNS if row_type is VerdictView else ()
    other_columns = {*text_columns, *json_columns, "tokens"}
    number_columns = [name for name in row_type.__struct_fields__ if name not in other_columns]
    get_numbers = attrgetter(*number_columns, "tokens")
    yield ",".join((*text_columns, *json_columns, *number_columns, "tokens")).encode() + b"\r\n"
    async for batch in batches:
        columns = [map(_quote_text, map(attrgetter(name), batch)) for name in text_columns]
        columns += [map(_quote_json, map(attrgetter(name), batch)) for name in json_columns]
        # The csv module spends most of its time in repr(float), so the numbers are encoded as JSON,
        # and each line `[true,1.5,null,[7,9]]` becomes `true,1.5,,"[7,9]"`.
        lines = _encoder.encode_lines(map(get_numbers, batch)).replace(b"null", b"")
        lines = lines.replace(b",[", b',"[').replace(b"]]\n", b']"\r\n').replace(b"\n[", b"\n")[1:]
        yield b"".join(map(b",".join, zip(*columns, lines.splitlines(keepends=True), strict=True)))


@lru_cache(maxsize=4096)
def _quote_text(text: str | None) -> bytes:
    """Quote a cell. An apostrophe keeps a spreadsheet from evaluating it as a formula."""
    if text is None:
        return b""
    prefix = "'" if text.lstrip().startswith(_FORMULA_PREFIXES) else ""
    return ('"' + prefix + text.replace('"', '""') + '"').encode()


def _quote_json(value: object) -> bytes:
    return _quote_text(_encoder.encode(value).decode())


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
