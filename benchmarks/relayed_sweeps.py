"""Counts false verdicts in whole sweeps, with real agents whose tuners relay a push.

The sender moves the receiver directly only in the first hour of the day, which makes their pair a suspect.
For the rest of the day it moves six reactive tuners instead, and they move the receiver.
"""

import argparse
import sys
from contextlib import ExitStack
from unittest.mock import patch

from msgspec.structs import replace
from sweep_runs import start_pool

from vantra.agent.alignment import Alignment
from vantra.detection.confirmation.budget import PAIR_SHARE
from vantra.fleet.model import Settings
from vantra.planning.rounds.planner import RoundPlanner
from vantra.protocol.alignment import AlignmentRecord
from vantra.simulation.scenario import Coupling, ReactiveTuner, Scenario
from vantra.simulation.scoring import exceeds_rate
from vantra.simulation.signal_kinds import SignalKind, build_uniform_scenario
from vantra.simulation.virtual.runner import run_simulation

SENDER, RECEIVER, *RELAYS = (f"loop-{index}" for index in range(8))
SETTINGS = Settings(false_alarm_rate=0.02)
DIRECT_HOURS, RELAYED_HOURS = (0, 1), (1, 24)


def build_scenario() -> Scenario:
    scenario = build_uniform_scenario(SignalKind(), SETTINGS, 2 + len(RELAYS), 0.0, 0.0, 0)
    paths = [(SENDER, RECEIVER, 4.0, DIRECT_HOURS)]
    for relay in RELAYS:
        paths += [(SENDER, relay, 30.0, RELAYED_HOURS), (relay, RECEIVER, 1.5, RELAYED_HOURS)]
    couplings = tuple(
        Coupling(sender, "setpoint", "shared", receiver, "load", "linear", gain, active_hours=hours)
        for sender, receiver, gain, hours in paths
    )
    models = scenario.plant.channels
    models = models | {x: {"load": replace(models[x]["load"], own_gain=5.0)} for x in RELAYS}
    tuners = dict.fromkeys(RELAYS, ReactiveTuner("load", 0.03))
    return Scenario(
        scenario.fleet, replace(scenario.plant, channels=models, couplings=couplings, reactive_tuners=tuners)
    )


def run_sweep(seed: int, is_control: bool) -> tuple[bool, float]:
    """Return whether a train confirmed the pair while it had no direct effect, and the sum of the levels."""
    levels, plan_round = [], RoundPlanner.plan_round

    def record_levels(planner, request):
        plan = plan_round(planner, request)
        for hold in plan.holds if plan else ():
            if hold.loop == RECEIVER and SENDER in hold.false_alarm_grants:
                debit = (
                    hold.false_alarm_grants[SENDER]
                    + PAIR_SHARE * (1 - PAIR_SHARE) ** len(levels) * SETTINGS.false_alarm_rate
                )
                levels.append(debit / (1 + debit))
        return plan

    with ExitStack() as stack:
        stack.enter_context(patch.object(RoundPlanner, "plan_round", record_levels))
        if is_control:
            stack.enter_context(patch.object(Alignment, "_find_train_opening", lambda _, train, now: now))
            stack.enter_context(patch.object(AlignmentRecord, "is_aligned", return_value=True))
        result = run_simulation(build_scenario(), seed)
    # A train that starts just before midnight reaches the direct hour.
    direct_tokens = {
        x.token for x in result.actuations if x.loop == SENDER and x.time / 3600 % 24 < DIRECT_HOURS[1]
    }
    verdicts = (x for x in result.verdicts if x.coupled and (x.sender, x.receiver) == (SENDER, RECEIVER))
    return any(direct_tokens.isdisjoint(verdict.tokens) for verdict in verdicts), sum(levels)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=200)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--control", action="store_true", help="No trial waits, and no record is checked.")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    with start_pool(arguments.processes) as pool:
        results = pool.map(run_sweep, seeds, [arguments.control] * len(seeds))
        false_count, allowed_count = map(sum, zip(*results, strict=True))
    print(f"{false_count} false verdicts in {len(seeds)} runs; their levels allow {allowed_count:.1f}")
    return exceeds_rate(false_count, len(seeds), allowed_count / len(seeds))


if __name__ == "__main__":
    sys.exit(main())
