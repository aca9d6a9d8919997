"""The subset of protobuf that etcd's files use: integers and one length-delimited field per message."""

from collections.abc import Mapping

_VARINT_WIRE_TYPE, _BYTES_WIRE_TYPE = 0, 2


def decode_message(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return the integer fields by number, and the last length-delimited field."""
    fields: dict[int, int] = {}
    data = b""
    offset = 0
    while offset < len(message):
        tag, offset = _decode_varint(message, offset)
        value, offset = _decode_varint(message, offset)
        if tag & 7 == _VARINT_WIRE_TYPE:
            fields[tag >> 3] = value
        elif tag & 7 == _BYTES_WIRE_TYPE:
            data = message[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"unexpected protobuf tag {tag}")
    return fields, data


def encode_message(fields: Mapping[int, int | bytes]) -> bytes:
    message = b""
    for number, value in fields.items():
        if isinstance(value, int):
            message += _encode_varint(number << 3 | _VARINT_WIRE_TYPE) + _encode_varint(value)
        else:
            message += _encode_varint(number << 3 | _BYTES_WIRE_TYPE) + _encode_varint(len(value)) + value
    return message


def _decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for index in range(10):
        byte = message[offset + index]
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    raise ValueError(f"varint at offset {offset} exceeds 10 bytes")


def _encode_varint(value: int) -> bytes:
    groups = [value >> shift & 0x7F for shift in range(0, value.bit_length() or 1, 7)]
    return bytes([*(group | 0x80 for group in groups[:-1]), groups[-1]])
