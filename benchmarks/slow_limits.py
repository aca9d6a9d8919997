"""Counts the limits that allow over 1.25 tolerances at the steady state, for responses with a slow part.

Sizes are in noise units at the extreme, the tolerance is 2, and the level has a random walk of 0.1 per trial.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

from tests.diagnosis.response_model import MIN_EFFECT, diagnose_response
from vantra.experiment.lag import Lag

SEED_STEP = 1000  # A diagnosis uses its seed plus each round's id.


class Response(NamedTuple):
    fast: float
    slow: float = 0.0
    lag: Lag = Lag(300)
    max_hold_seconds: float = 1800


RESPONSES = {
    "4": Response(4),
    "2.5": Response(2.5),
    "2.5+3": Response(2.5, 3),
    "1.5": Response(1.5),
    "1.5+2": Response(1.5, 2),
    "1.5+4": Response(1.5, 4),
    "0.5+3": Response(0.5, 3),
    "0+5": Response(0, 5),
    "12": Response(12),
    "4+3": Response(4, 3),
    "4+3,cap900": Response(4, 3, max_hold_seconds=900),
    "6+6": Response(6, 6),
    "4+12,lag600": Response(4, 12, Lag(600)),
    "4+8,delay450": Response(4, 8, Lag(0, 450)),
    "reversed": Response(-4, 12),
}


def measure_limit(response: Response, seed: int) -> tuple[float, bool, int]:
    """Return the harm at the high limit in tolerances, whether it is complete, and the sustained holds."""
    diagnosis, experiments = diagnose_response(
        lambda a: response.fast * a,
        seed=seed * SEED_STEP,
        slow_part=(lambda a: response.slow * a, response.lag),
        walk_sigma=0.1,
        max_hold_seconds=response.max_hold_seconds,
    )
    harm = (response.fast + response.slow) * diagnosis.limits[0].high / MIN_EFFECT
    return harm, not diagnosis.incomplete_receivers, sum(x.is_sustained for x in experiments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--responses", nargs="+", choices=RESPONSES, default=list(RESPONSES))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=80)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for name in arguments.responses:
            results = pool.map(partial(measure_limit, RESPONSES[name]), seeds)
            harms, is_complete, hold_counts = np.array(list(results)).T
            print(
                f"{name}: unsafe {(harms > 1.25).sum()}/{len(harms)}, above tolerance {(harms > 1).sum()}, "
                f"worst {harms.max():.2f}, kept {harms.clip(max=1).mean():.2f}, "
                f"incomplete {(is_complete == 0).sum()}, sustained holds {hold_counts.mean():.1f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
