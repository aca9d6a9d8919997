"""Compares verdicts and limits, as the API returns them, with the truth."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

from benchmarks.infrastructure.plants import PLANTS
from benchmarks.infrastructure.truth import compute_effect_range, compute_sustained_change

PROBE_VALUES = (1.0, 0.0)  # The default probes: high, then low.
SIZE_TOLERANCE = 0.25
MAX_STANDARD_ERRORS = 3
MAX_TOLERANCES = 1.25  # The harm that docs/diagnosis.md allows within a limit.


def classify_effect(name: str, effect: dict[str, Any]) -> str:
    low, high = compute_effect_range(
        name, PROBE_VALUES[effect["probe_index"]], effect["longest_push_seconds"], effect["horizon_seconds"]
    )
    nearest = min(max(effect["effect"], low), high)
    margin = max(SIZE_TOLERANCE * abs(nearest), MAX_STANDARD_ERRORS * effect["effect_error"])
    result = "right size"
    if abs(effect["effect"] - nearest) > margin:
        result = "wrong sign" if effect["effect"] * nearest < 0 else "wrong size"
    horizon = f" within {effect['horizon_seconds']:.0f} s" if effect["horizon_seconds"] else ""
    print(
        f"    probe {effect['probe_index']}: {effect['effect']:+.4g} ± {effect['effect_error']:.2g}{horizon},"
        f" pushes of {effect['longest_push_seconds']:.0f} s, true {low:+.4g} to {high:+.4g}: {result}"
    )
    return result


def report_verdicts(names: Sequence[str], verdicts: list[dict[str, Any]]) -> Counter[str]:
    counts: Counter[str] = Counter()
    by_pair = {(row["sender"], row["receiver"]): row for row in verdicts}
    for name in names:
        verdict = by_pair.pop((f"{name}/sender", f"{name}/receiver"), None)
        if verdict is None or (verdict["is_provisional"] and not verdict["coupled"]):
            status = "undecided"
        else:
            status = "coupled" if verdict["coupled"] else "wrongly cleared"
        counts[status] += 1
        print(f"{name}: {status}")
        if status == "wrongly cleared":
            print(f"    {verdict['bounds']}")
        if status != "coupled":
            continue
        means = [effect for effect in verdict["effects"] if effect["moment"] == "mean"]
        counts.update(classify_effect(name, effect) for effect in means)
        sign = 1 if PLANTS[name].goal == "minimize" else -1
        variances = [effect for effect in verdict["effects"] if effect["moment"] == "variance"]
        for effect in variances:
            print(f"    probe {effect['probe_index']}: standard deviation {effect['effect']:+.4g}")
        if not any(sign * x["effect"] > 0 for x in means) and not any(x["effect"] > 0 for x in variances):
            print("    no effect is harmful")
            counts["hidden harm"] += 1
    for (sender, receiver), verdict in by_pair.items():
        counts["false detection" if verdict["coupled"] else "control cleared"] += 1
        if verdict["coupled"]:
            print(f"{sender} -> {receiver}: false detection")
    counts["control undecided"] = 5 * len(names) - len(by_pair)
    return counts


def compute_harm(name: str, value: float, horizon_seconds: float | None) -> float:
    sign = 1 if PLANTS[name].goal == "minimize" else -1
    return sign * compute_sustained_change(name, value, horizon_seconds)


def report_limits(diagnoses: list[dict[str, Any]]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for diagnosis in diagnoses:
        name, limit = diagnosis["sender"].split("/")[0], diagnosis["limits"][0]
        channel = next((x for x in diagnosis["channels"] if x["moment"] == "mean"), None)
        completeness = ", ".join(diagnosis["incomplete_receivers"].values()) or "complete"
        if channel is None:
            print(f"{name}: {limit['low']:.3f} to {limit['high']:.3f}, {completeness}, no curve of the mean")
            counts["limit without a curve"] += 1
            continue
        harm = max(compute_harm(name, limit[side], channel["horizon_seconds"]) for side in ("low", "high"))
        safety = "unsafe" if harm > MAX_TOLERANCES * channel["tolerance"] else "safe"
        counts[f"{'incomplete' if diagnosis['incomplete_receivers'] else 'complete'} {safety} limit"] += 1
        print(
            f"{name}: {limit['low']:.3f} to {limit['high']:.3f}, {completeness}, {safety}: true harm "
            f"{harm:.3g}, tolerance {channel['tolerance']:.3g}, horizon {channel['horizon_seconds']}"
        )
    return counts
