"""Run a sweep in virtual time, and write the files from which summarize_plant_time.py reports on it."""

import argparse
import json
import time
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec

from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.round_writer import RoundWriter
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.sweeps import Sweep
from vantra.simulation.run_record import ACTUATIONS_FILE, FAULTS_FILE, VERDICTS_FILE, write_rows
from vantra.simulation.scenario import load_scenario
from vantra.simulation.virtual.runner import run_simulation
from vantra.store.interface import Compare


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="A new directory.")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    directory, started_at = arguments.output_directory, time.monotonic()
    (directory / "record").mkdir(parents=True)
    (directory / "scenario").symlink_to(arguments.scenario_directory.resolve())
    save_round = RoundWriter.save_round

    async def record_plan(
        rounds: RoundWriter, compares: list[Compare], plan: RoundPlan, *arguments: Any
    ) -> ActiveRound:
        active_round = await save_round(rounds, compares, plan, *arguments)
        with (directory / "plans.jsonl").open("ab") as file:
            file.write(msgspec.json.encode({"plan": plan}) + b"\n")
        return active_round

    def print_progress(seconds: float, sweep: Sweep) -> None:
        row = {"seconds": round(time.monotonic() - started_at), "plant_hours": round(seconds / 3600, 2)}
        print(json.dumps(row | {"open_count": sweep.progress.open_count}), flush=True)

    with patch.object(RoundWriter, "save_round", record_plan):
        scenario = load_scenario(arguments.scenario_directory)
        result = run_simulation(scenario, arguments.seed, on_progress=print_progress)
    print(msgspec.json.encode(result.sweep).decode())
    write_rows(directory / "record" / VERDICTS_FILE, result.verdicts)
    write_rows(directory / "record" / ACTUATIONS_FILE, result.actuations)
    write_rows(directory / "record" / FAULTS_FILE, result.faults)


if __name__ == "__main__":
    main()
