"""A dictionary whose copies share their unchanged entries, so that a fleet change copies no whole index."""

import itertools
import math
from collections.abc import ItemsView, Iterator, Mapping, MutableMapping, ValuesView
from typing import Any, TypeVar

# A smaller mapping is copied as a plain dictionary, which takes under 20 µs and has faster lookups.
MIN_LAYERED_SIZE = 2048
# A copy gets a new base once the changes exceed this multiple of the square root of the size.
MAX_CHANGE_FACTOR = 2

Value = TypeVar("Value")

_ABSENT: Any = object()


class LayeredDict(MutableMapping[str, Value]):
    """Has the order of a dictionary, or with `is_sorted` that of its keys. `base` must never change."""

    __slots__ = ("_base", "_is_sorted", "_removed_keys", "_size", "_updates")

    def __init__(self, base: dict[str, Value], is_sorted: bool = False) -> None:
        self._base = base
        self._is_sorted = is_sorted
        self._updates: dict[str, Value] = {}
        self._removed_keys: set[str] = set()  # Of `base`. One that is also in `_updates` was added again.
        self._size = len(base)

    def __len__(self) -> int:
        return self._size

    def __contains__(self, key: object) -> bool:
        return key in self._updates or (key in self._base and key not in self._removed_keys)

    def __getitem__(self, key: str) -> Value:
        if key in self._updates:
            return self._updates[key]
        if key in self._removed_keys:
            raise KeyError(key)
        return self._base[key]

    def get(self, key: str, default: Any = None) -> Any:
        if key in self._updates:
            return self._updates[key]
        return default if key in self._removed_keys else self._base.get(key, default)

    def __setitem__(self, key: str, value: Value) -> None:
        self._size += key not in self
        self._updates[key] = value

    def __delitem__(self, key: str) -> None:
        if key not in self:
            raise KeyError(key)
        self._size -= 1
        self._updates.pop(key, None)
        if key in self._base:
            self._removed_keys.add(key)

    def __iter__(self) -> Iterator[str]:
        base, removed_keys = self._base, self._removed_keys
        added_keys = [key for key in self._updates if key in removed_keys or key not in base]
        keys = itertools.chain(itertools.filterfalse(removed_keys.__contains__, base), added_keys)
        return iter(sorted(keys)) if self._is_sorted and added_keys else keys

    def values(self) -> ValuesView[Value]:
        return self.build_dict().values()

    def items(self) -> ItemsView[str, Value]:
        return self.build_dict().items()

    def build_dict(self) -> dict[str, Value]:
        entries = self._base.copy()
        for key in self._removed_keys:
            del entries[key]
        size = len(entries)
        entries.update(self._updates)
        return sort_entries(entries) if self._is_sorted and len(entries) > size else entries

    def copy(self) -> "LayeredDict[Value]":
        if len(self._updates) + len(self._removed_keys) > MAX_CHANGE_FACTOR * math.isqrt(self._size):
            return LayeredDict(self.build_dict(), self._is_sorted)
        result = LayeredDict(self._base, self._is_sorted)
        result._updates, result._removed_keys = self._updates.copy(), self._removed_keys.copy()
        result._size = self._size
        return result

    def _list_layer_keys(self) -> list[str]:
        return [*self._updates, *sorted(self._removed_keys)]


def sort_entries(entries: dict[str, Value]) -> dict[str, Value]:
    keys = sorted(entries)
    return dict(zip(keys, map(entries.__getitem__, keys), strict=True))


def copy_mapping(mapping: Mapping[str, Value], is_sorted: bool = False) -> MutableMapping[str, Value]:
    """`mapping` must not change afterwards. Only a `LayeredDict` result stays sorted when keys are added."""
    if isinstance(mapping, LayeredDict):
        return mapping.copy()
    if isinstance(mapping, dict) and len(mapping) >= MIN_LAYERED_SIZE:
        return LayeredDict(mapping, is_sorted)
    return dict(mapping)


def convert_to_dict(mapping: Mapping[str, Value]) -> dict[str, Value]:
    """The result may be `mapping` itself."""
    if isinstance(mapping, LayeredDict):
        return mapping.build_dict()
    return mapping if isinstance(mapping, dict) else dict(mapping)


def list_changed_keys(old: Mapping[str, Value], new: Mapping[str, Value]) -> list[str]:
    """Return the keys whose values are not one object in both. With a shared base, this reads no others."""
    old_base, new_base = (x._base if isinstance(x, LayeredDict) else x for x in (old, new))
    if old_base is new_base:
        keys = [key for x in (new, old) if isinstance(x, LayeredDict) for key in x._list_layer_keys()]
        return [key for key in dict.fromkeys(keys) if new.get(key, _ABSENT) is not old.get(key, _ABSENT)]
    old, new = convert_to_dict(old), convert_to_dict(new)
    changed_keys = [key for key, value in new.items() if old.get(key, _ABSENT) is not value]
    return [*changed_keys, *itertools.filterfalse(new.__contains__, old)]
