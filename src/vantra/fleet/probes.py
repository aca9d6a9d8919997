"""The pushes of a loop that declares no `probes`.

The first two move all parameters. Their effects can cancel, so further probes move only some parameters.
"""

import functools
import hashlib
from typing import Literal

Level = Literal["low", "neutral", "high"]

# The multiple of `min_effect` from which one parameter's effect must be found although others cancel it.
CANCELLED_EFFECT_FACTOR = 2.5
MAX_SINGLE_PARAMETER_COUNT = 7  # More parameters start with subsets that separate any two.
# Up to this many are then pushed alone too. More would need too many probes, so they get random subsets.
MAX_APPENDED_SINGLE_COUNT = 10
RANDOM_SUBSET_COUNT = 8
# For 10 or 64 parameters, on both sides: all together, 4 or 6 binary digits, and 10 or 8 further subsets.
MAX_DEFAULT_PROBE_COUNT = 30


def _list_subsets(names: list[str]) -> list[tuple[list[str], float]]:
    """Return the subsets of `names` to push, each with the multiple of `min_effect` to exclude under it."""
    if len(names) <= 2:
        # Screening clears at most 3/4 of a size, so the second parameter is left with under 3/4 * (1 + 2).
        return [(names[:1], 2.0)] * (len(names) - 1)
    if len(names) <= MAX_SINGLE_PARAMETER_COUNT:
        return [([name], CANCELLED_EFFECT_FACTOR) for name in names]
    # One subset per binary digit of the index separates every two parameters.
    digits = range((len(names) - 1).bit_length())
    return [([name for index, name in enumerate(names) if index >> digit & 1], 1.0) for digit in digits]


def _list_further_subsets(names: list[str]) -> list[tuple[list[str], float]]:
    """Return subsets that separate the effects of three or more parameters, which binary digits do not.

    With or without one parameter, a subset has at least half of its effect, whatever the others do. So each
    random subset shows it with a probability of at least 1/2.
    """
    if len(names) <= MAX_SINGLE_PARAMETER_COUNT:
        return []
    if len(names) <= MAX_APPENDED_SINGLE_COUNT:
        return [([name], CANCELLED_EFFECT_FACTOR) for name in names]
    hashes = {name: hashlib.sha256(name.encode()).digest()[0] for name in names}
    subsets = ([x for x in names if hashes[x] >> bit & 1] for bit in range(RANDOM_SUBSET_COUNT))
    return [(subset, 1.0) for subset in subsets if subset]


@functools.lru_cache(maxsize=4096)
def design_probes(
    parameters: tuple[tuple[str, bool, bool], ...],
) -> tuple[tuple[dict[str, Level], ...], tuple[float, ...]]:
    """Return the probes, and the multiple of `min_effect` that screening excludes under each.

    `parameters` has each name, and whether its `high` and its `low` differ from neutral.
    """
    levels: tuple[Level, Level] = "high", "low"
    rows = [(dict.fromkeys((name for name, _, _ in parameters), level), 1.0) for level in levels]
    # Stored verdicts refer to probes by index, so further ones are only appended.
    for list_subsets in (_list_subsets, _list_further_subsets):
        for side, level in enumerate(levels, 1):
            subsets = list_subsets(sorted(parameter[0] for parameter in parameters if parameter[side]))
            rows += [(dict.fromkeys(names, level), factor) for names, factor in subsets]
    return tuple(probe for probe, _ in rows), tuple(factor for _, factor in rows)


def list_default_probes(parameters: tuple[tuple[str, bool, bool], ...]) -> tuple[dict[str, Level], ...]:
    return design_probes(parameters)[0]
