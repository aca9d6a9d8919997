"""The corners of the recommended ranges at which a diagnosis pushes several parameters together.

An orthant is a direction whose positions are -1 or 1. Its corner has each of those sides at its limit.
"""

import itertools
from collections.abc import Collection, Iterable, Mapping

import numpy as np

from vantra.diagnosis.cases import Case, Target, compute_harm
from vantra.diagnosis.curves import Curve
from vantra.diagnosis.directions import MAX_LEVEL, Direction, build_direction, scale_direction, split_sides

# A side does harm if its curve does so with at least this probability.
HARM_PROBABILITY = 0.95
# In tolerances. A smaller helpful effect is within the standard error of a joint check.
MIN_MASKING_EFFECT = 0.5
# Of the single sides' harm at a corner. Offsetting a larger excess would leave those sides little range.
MAX_OFFSET_FRACTION = 0.75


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


def offset_excess(
    target: Target, curves: Mapping[Direction, Curve], corner: Direction, effect: float, error: float
) -> dict[Direction, int]:
    """Return levels of the harmful sides that bring a measured `corner` back to the tolerance, or none.

    Less harm from those sides offsets an interaction whichever sides cause it, and spares the others.
    """
    sign = np.sign(effect)  # A channel without a goal is harmed in either direction.
    harms = {
        side: np.maximum.accumulate(sign * curves[side].compute_medians()[: level + 1])
        for side, level in scale_levels(corner, MAX_LEVEL).items()
        if np.quantile(sign * curves[side].samples[:, level], 1 - HARM_PROBABILITY) > 0
    }
    excess, total = (abs(effect) + error) / target.tolerance - 1, sum(float(x[-1]) for x in harms.values())
    if not 0 < excess <= MAX_OFFSET_FRACTION * total:
        return {}
    return {side: int((x <= (1 - excess / total) * x[-1]).sum()) - 1 for side, x in harms.items()}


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


def find_masking_sides(
    curves: Mapping[Target, Mapping[Direction, Curve]], levels: Mapping[Direction, int]
) -> set[Direction]:
    """Return the sides whose effect at their limit could offset a harm of other parameters."""
    return {
        side
        for target, target_curves in curves.items()
        for side, curve in target_curves.items()
        if _is_masking(target.goal, curve, levels[side])
    }


def _is_masking(goal: str | None, curve: Curve, level: int) -> bool:
    return bool(compute_harm(goal, np.array(-np.median(curve.samples[:, level]))) > MIN_MASKING_EFFECT)


def list_covering_orthants(
    case: Case, first_orthants: Iterable[Direction], masking_sides: Iterable[Direction] = ()
) -> list[Direction]:
    """Extend `first_orthants` to every combination of two parameters' sides that may be pushed.

    An orthant covers a combination only if none of its other sides is in `masking_sides`.
    """
    masking, items = {side[0] for side in masking_sides}, [side[0] for side in case.sides]

    def list_covered_pairs(orthant: Direction) -> list[Direction]:
        masks = masking.intersection(orthant)
        return [pair for pair in itertools.combinations(orthant, 2) if masks.issubset(pair)]

    def extend_pair(pair: Direction) -> Direction:
        if case.sender.probes:
            probe = next(probe for probe in case.probes if set(pair).issubset(probe))
            return tuple(item for item in probe if item in pair or item not in masking)
        signs, masks = dict(pair), masking.intersection(pair)
        # Each further parameter takes the side that adds most combinations.
        for name, sides in itertools.groupby((x for x in items if x not in masking), lambda item: item[0]):
            gains = {x: sum((min(x, y), max(x, y)) in missing for y in masks or signs.items()) for x in sides}
            signs.setdefault(name, max(gains, key=gains.__getitem__)[1])
        return pair if len(masks) > 1 else build_direction(signs)

    # Declared probes and their parts are the only combinations that may be pushed.
    orthants = list(dict.fromkeys([*first_orthants, *(case.probes if case.sender.probes else ())]))
    missing: set[Direction] = {
        (a, b)
        for group in (case.probes if case.sender.probes else [tuple(items)])
        for a, b in itertools.combinations(group, 2)
        if a[0] != b[0]
    }
    missing.difference_update(*map(list_covered_pairs, orthants))
    while missing:
        orthants.append(extend_pair(min(missing)))
        missing.difference_update(list_covered_pairs(orthants[-1]))
    return orthants


def group_sides(case: Case, sides: Collection[Direction]) -> list[Direction]:
    """Return few orthants that may be pushed, and that together have each of `sides` once."""
    orthants, remaining = [], sorted(side[0] for side in sides)
    while remaining:
        groups = [[x for x in remaining if x in probe] for probe in case.probes if case.sender.probes]
        group = max(groups or [remaining], key=len)
        orthants.append(build_direction(dict(group)))
        remaining = [x for x in remaining if x not in orthants[-1]]
    return orthants


def _list_worst_signs(
    case: Case, goal: str, curves: Mapping[Direction, Curve], max_level: int
) -> list[dict[str, float]]:
    """Return the sides that add most harm: one set, or one for each declared probe that they need."""
    worst_sides = find_worst_sides(goal, curves, max_level)
    # A helpful side could hide the harm of another parameter.
    opposite_goal = "maximize" if goal == "minimize" else "minimize"
    masking = {
        side[0]
        for side, curve in curves.items()
        if side not in worst_sides and _is_masking(goal, curve, max_level)
    }
    if case.sender.probes:
        probes = (max((x for x in case.probes if side[0] in x), key=len) for side in worst_sides)
        return [dict(x for x in probe if x not in masking) for probe in dict.fromkeys(probes)]
    signs = dict.fromkeys((name for name, _ in masking), 0.0)
    for ((name, sign),) in find_worst_sides(opposite_goal, curves, max_level):
        if ((name, -sign),) in curves and (name, -sign) not in masking:
            signs[name] = -sign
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
