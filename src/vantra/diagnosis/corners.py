"""The corners of the recommended ranges at which a diagnosis pushes several parameters together.

An orthant is a direction whose positions are -1 or 1. Its corner has each of those sides at its limit.
"""

import itertools
from collections.abc import Iterable, Mapping

import numpy as np

from vantra.diagnosis.cases import Case, Target, compute_harm
from vantra.diagnosis.curves import Curve
from vantra.diagnosis.directions import Direction, build_direction, scale_direction, split_sides

# A side does harm if its curve does so with at least this probability.
HARM_PROBABILITY = 0.95


def build_corner(orthant: Direction, levels: Mapping[Direction, int]) -> Direction:
    return sum((scale_direction(side, levels[side]) for side in split_sides(orthant)), ())


def scale_levels(corner: Direction, level: int) -> dict[Direction, int]:
    """Return the level of each side of `corner` at `level` along it, rounded toward neutral."""
    return {
        side: int(round(abs(position) * level, 6))
        for side, (_, position) in zip(split_sides(corner), corner, strict=True)
    }


def find_worst_sides(
    goal: str | None, curves: Mapping[Direction, Curve], max_level: int
) -> dict[Direction, float]:
    """Return the largest harm of each parameter that does any, under its more harmful side."""
    harms = {}
    for side, curve in curves.items():
        samples = compute_harm(goal, curve.samples[:, : max_level + 1]).max(axis=1)
        if np.quantile(samples, 1 - HARM_PROBABILITY) > 0:
            harms[side] = float(np.median(samples))
    worst = {side[0][0]: side for side in sorted(harms, key=harms.__getitem__)}
    return {side: harms[side] for side in worst.values()}


def list_harmful_orthants(
    case: Case, curves: Mapping[Target, Mapping[Direction, Curve]], max_level: int
) -> dict[Direction, list[Target]]:
    """Return few orthants that contain each target's worst corner, in each direction that harms it."""
    groups: list[tuple[dict[str, float], list[Target]]] = []
    harmless_targets = []
    for target, target_curves in curves.items():
        goals = [target.goal] if target.goal else ["minimize", "maximize"]
        requirements = [x for goal in goals for x in _list_worst_signs(case, goal, target_curves, max_level)]
        if not requirements:
            harmless_targets.append(target)
        for signs in requirements:
            group = next((x for x in groups if _can_merge(case, x[0], signs)), None)
            if group is None:
                groups.append(group := ({}, []))
            group[0].update(signs)
            group[1].append(target)
    for target in harmless_targets:
        groups = groups or [({}, [])]
        max(groups, key=lambda group: any(x.receiver == target.receiver for x in group[1]))[1].append(target)
    orthants: dict[Direction, list[Target]] = {}
    for signs, targets in groups:
        orthants.setdefault(_complete_orthant(case, signs), []).extend(dict.fromkeys(targets))
    return orthants


def list_covering_orthants(case: Case, first_orthants: Iterable[Direction]) -> list[Direction]:
    """Extend `first_orthants` to every combination of two parameters' sides that may be pushed."""
    orthants = list(first_orthants)
    if case.sender.probes:  # Declared probes are the only combinations that may be pushed.
        return list(dict.fromkeys([*orthants, *case.probes]))
    items = [side[0] for side in case.sides]
    missing = {(a, b) for a, b in itertools.combinations(items, 2) if a[0] != b[0]}
    missing.difference_update(pair for orthant in orthants for pair in itertools.combinations(orthant, 2))
    while missing:
        signs = dict(min(missing))
        # Each further parameter takes the side that adds most combinations.
        for name, sides in itertools.groupby(items, lambda item: item[0]):
            gains = {x: sum((min(x, y), max(x, y)) in missing for y in signs.items()) for x in sides}
            signs.setdefault(name, max(gains, key=gains.__getitem__)[1])
        orthants.append(build_direction(signs))
        missing.difference_update(itertools.combinations(orthants[-1], 2))
    return orthants


def _list_worst_signs(
    case: Case, goal: str, curves: Mapping[Direction, Curve], max_level: int
) -> list[dict[str, float]]:
    """Return the sides that add most harm: one set, or one for each declared probe that they need."""
    worst_sides = find_worst_sides(goal, curves, max_level)
    if case.sender.probes:
        probes = (max((x for x in case.probes if side[0] in x), key=len) for side in worst_sides)
        return [dict(probe) for probe in dict.fromkeys(probes)]
    # A helpful side could hide the harm of another parameter.
    helpful_sides = find_worst_sides("maximize" if goal == "minimize" else "minimize", curves, max_level)
    signs = {name: -sign for ((name, sign),) in helpful_sides if ((name, -sign),) in curves}
    return [signs | dict(side[0] for side in worst_sides)] if worst_sides else []


def _can_merge(case: Case, signs: Mapping[str, float], other: Mapping[str, float]) -> bool:
    if case.sender.probes:
        return signs == other
    return all(signs.get(name, sign) == sign for name, sign in other.items())


def _complete_orthant(case: Case, signs: dict[str, float]) -> Direction:
    """Take the sides of the other parameters from the largest probe that agrees best with `signs`."""
    if case.sender.probes and signs:
        return build_direction(signs)
    probe = max(case.probes, key=lambda probe: (len(probe), len(signs.items() & set(probe))))
    return build_direction(dict(probe) | signs)
