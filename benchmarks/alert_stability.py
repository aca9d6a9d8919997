"""Count the alerts that consecutive sweeps of an unchanged plant start and resolve.

python -m benchmarks.alert_stability SCENARIO --sweeps 6
"""

import argparse
import sys
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from vantra.coordinator.alerts.rules import compute_alerts
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import Verdict
from vantra.simulation.scenario import Scenario, load_scenario
from vantra.simulation.virtual.runner import SimulationResult, run_simulation
from vantra.simulation.virtual.snapshot import StoreSnapshot
from vantra.store.alerts import Alert, AlertKind, Pair
from vantra.store.receivers import ReceiverRepository

MAX_NOTIFIED_FRACTION = 0.01


def record_sweep(
    scenario: Scenario, seed: int, previous: StoreSnapshot | None
) -> tuple[SimulationResult, list[Verdict]]:
    """Return the result, and every verdict that the sweep saved, provisional ones included."""
    verdicts, commit_write = {}, ReceiverRepository.commit_write

    async def commit_and_record(repository, write, *arguments):
        if revision := await commit_write(repository, write, *arguments):
            [state] = await repository.load_map_states([write.receiver])
            verdicts.update(((x.receiver, x.sender, x.version), x) for x in state.verdicts)
        return revision

    with patch.object(ReceiverRepository, "commit_write", commit_and_record):
        return run_simulation(scenario, seed, previous=previous), list(verdicts.values())


def list_notifications(before: tuple[Alert, ...], after: tuple[Alert, ...]) -> list[str]:
    old, new = ({x.identity for x in alerts if x.resolved_at is None} for alerts in (before, after))
    started = ["grew" if identity.kind is AlertKind.GROWTH else "new" for identity in new - old]
    return started + ["resolved"] * len(old - new)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--sweeps", type=int, default=6)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    topology, snapshot, fractions = Topology(scenario.fleet), None, []
    alerts: dict[Pair, tuple[Alert, ...]] = {}
    for index in range(arguments.sweeps):
        result, verdicts = record_sweep(scenario, arguments.seed, snapshot)
        snapshot, counts, notified_pairs = result.snapshot, Counter[str](), set()
        for verdict in verdicts:
            before = alerts.get(pair := (verdict.sender, verdict.receiver), ())
            alerts[pair] = compute_alerts(topology, before, verdict, [], snapshot.unix_time)
            if notifications := list_notifications(before, alerts[pair]):
                counts.update(notifications)
                notified_pairs.add(pair)
        coupling_count = sum(row.coupled for row in result.verdicts)
        fractions.append(len(notified_pairs) / coupling_count)
        print(
            f"sweep {index + 1}: {len(notified_pairs)} of {coupling_count} couplings ({fractions[-1]:.2%})",
            dict(counts),
            flush=True,
        )
    return int(max(fractions[1:], default=0.0) > MAX_NOTIFIED_FRACTION)


if __name__ == "__main__":
    sys.exit(main())
