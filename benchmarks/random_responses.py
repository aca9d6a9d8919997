"""Map fleets of 2 to 10 loops with one random response of 10 noise units or more that no single lag fits."""

import argparse
import math
import random
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

from tests.detection.response_plant import TIMEOUT_VALUE, Response, ResponseSweep, find_effect

KINDS = ("unequal_times", "release", "two_lags", "spread", "both_moments", "outliers", "timeouts")
COLUMNS = (
    *("couplings", "coupled", "cleared", "only_helpful", "effects", "unlisted", "beyond_two_errors"),
    *("spurious_effects", "other_pairs", "false", "open", "held_hours"),
)
PUSH_TRIALS = 4  # About the shortest first look. A response reaches its drawn size within it.


def draw_logarithmic(rng: random.Random, low: float, high: float) -> float:
    return low * (high / low) ** rng.random()


def draw_responses(kind: str, rng: random.Random) -> list[Response]:
    """Return the responses of "b" to "a". Half of them also act on the tuner's own trials."""
    size, sign = draw_logarithmic(rng, 10, 200), rng.choice((-1, 1))
    base = Response("ab", side=rng.choice((-1, 1)), **rng.choice(({}, {"knee": 0.0, "saturation": 1.0})))
    slow = draw_logarithmic(rng, 2, 20)
    slow_size = size / -math.expm1(-PUSH_TRIALS / slow)
    rate, release = rng.uniform(0.5, 0.9), draw_logarithmic(rng, 1, 30)
    options = {
        "unequal_times": [
            [base._replace(mean=sign * size, rise=rng.random() / 2, fall=draw_logarithmic(rng, 3, 100))],
            [base._replace(mean=sign * slow_size, rise=slow, fall=rng.random())],
        ],
        "release": [
            [base._replace(mean=sign * size, release=release, fall=x)] for x in (0, 3 * rng.random())
        ],
        "two_lags": [
            [base._replace(mean=-draw_logarithmic(rng, 10, 200)), x._replace(side=-base.side)]
            for x in (
                base._replace(mean=slow_size, rise=slow, fall=slow),
                base._replace(mean=size, delay=rng.uniform(1, 4)),
            )
        ],
        "spread": [[base._replace(spread=size, release=x)] for x in (0, release / 2)],
        "both_moments": [[base._replace(mean=sign * size, spread=draw_logarithmic(rng, 10, 2 * size))]],
        "outliers": [[base._replace(outlier_rate=rate, outlier_size=sign * 2 * size)]],
        "timeouts": [[base._replace(outlier_rate=rate)]],
    }
    return rng.choice(options[kind])


def list_true_effects(response: Response) -> dict[tuple[int, str], float]:
    rate = response.outlier_rate
    size = TIMEOUT_VALUE - 100 if response.outlier_size is None else response.outlier_size
    spread = math.hypot(response.spread, size * math.sqrt(rate * (1 - rate)))
    effects = {"mean": response.mean + rate * size, "variance": spread}
    return {(int(response.side < 0), moment): x for moment, x in effects.items() if x}


def create_sweep(seed: int) -> tuple[str, ResponseSweep]:
    rng, kind = random.Random(seed), KINDS[seed % len(KINDS)]
    timeout_rate = rng.choice((0.003, 0.02)) * (kind == "timeouts")
    loop_ids = "abcdefghij"[: rng.randint(2, 10)]
    return kind, ResponseSweep(loop_ids, draw_responses(kind, rng), seed, timeout_rate=timeout_rate)


def run_fleet(seed: int) -> tuple[str, Counter[str], str]:
    """Return the kind, the counts of `COLUMNS`, and a description."""
    kind, sweep = create_sweep(seed)
    verdicts, loop_count = sweep.run_to_deadline(), len(sweep.states)
    truths = {key: x for response in sweep.plant.responses for key, x in list_true_effects(response).items()}
    verdict, counts = verdicts.pop("ab", None), Counter(couplings=1, held_hours=sweep.held_seconds / 3600)
    counts.update(
        other_pairs=loop_count * (loop_count - 1) - 1, false=sum(x.coupled for x in verdicts.values())
    )
    counts.update(open=counts["other_pairs"] - len(verdicts), cleared=bool(verdict and not verdict.coupled))
    effects = verdict.effects if verdict else ()
    if effects:
        is_helpful = all(x.effect < 0 for x in effects) and any(x > 0 for x in truths.values())
        counts.update(coupled=1, only_helpful=is_helpful, effects=len(truths))
        for key, truth in truths.items():
            effect = find_effect(verdict, *key)
            counts["unlisted"] += effect is None
            counts["beyond_two_errors"] += bool(
                effect and abs(effect.effect - truth) > 2 * effect.effect_error
            )
        counts["spurious_effects"] = sum(
            (x.probe_index, x.moment) not in truths and abs(x.effect) > x.min_effect for x in effects
        )
    listed = {(x.probe_index, x.moment): f"{x.effect:.1f} +- {x.effect_error:.1f}" for x in effects}
    return kind, counts, f"{seed=} {loop_count=} {sweep.plant.responses} {listed}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=280)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--verbose", action="store_true", help="Describe each fleet.")
    arguments, totals = parser.parse_args(), defaultdict(Counter)
    with ProcessPoolExecutor(arguments.processes) as pool:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
        for kind, counts, description in pool.map(run_fleet, seeds):
            totals[kind].update(counts)
            if arguments.verbose:
                print(kind, dict(+counts), description, flush=True)
    totals["all"] = sum(totals.values(), Counter())
    print("kind", *COLUMNS, sep=" | ")
    for kind, counts in totals.items():
        print(kind, *(round(counts[x]) for x in COLUMNS), sep=" | ")


if __name__ == "__main__":
    main()
