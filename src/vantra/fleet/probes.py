"""The pushes of a loop that declares no `probes`."""

import functools
from typing import Literal

Level = Literal["low", "neutral", "high"]


@functools.lru_cache(maxsize=4096)
def list_default_probes(parameters: tuple[tuple[str, bool, bool], ...]) -> tuple[dict[str, Level], ...]:
    """Return the probes for `parameters`: each name, and whether `high` and `low` differ from neutral."""
    names = [name for name, _, _ in parameters]
    return dict.fromkeys(names, "high"), dict.fromkeys(names, "low")
