"""The steps and the output of `vantra demo`."""

import asyncio
import dataclasses
import shlex
import shutil
import sys
import tempfile
from pathlib import Path
from urllib.parse import quote

from vantra.cli.errors import CommandError
from vantra.cli.live_output import describe_overload, open_progress_display, print_status, run_until_signal
from vantra.cli.map_output import print_couplings
from vantra.cli.output import print_fields
from vantra.cli.scenario import report_score
from vantra.cluster.cores import count_cores
from vantra.cluster.initialization import CLIENT_DIRECTORY
from vantra.simulation.live.demo import Demo, choose_process_counts, open_demo
from vantra.simulation.scenario import Scenario
from vantra.simulation.scoring import Score, score_directory

WORST_COUPLING_COUNT = 10
LOG_DIRECTORY = "logs"


@dataclasses.dataclass
class DemoRun:
    scenario: Scenario
    speed: float
    seed: int
    output_directory: Path | None
    should_exit: bool
    _score: Score | None = None

    def run(self) -> None:
        with tempfile.TemporaryDirectory(prefix="vantra-demo-") as working_directory:
            try:
                run_until_signal(self._run_processes(Path(working_directory)))
            finally:
                if self.output_directory:
                    _copy_logs(Path(working_directory), self.output_directory / LOG_DIRECTORY)
        if self._score is None:
            raise CommandError("interrupted before the sweep finished")
        if self._score.violations:
            raise CommandError(f"the score has violations: {', '.join(self._score.violations)}")

    async def _run_processes(self, working_directory: Path) -> None:
        loop_count = len(self.scenario.build_initial_fleet().loops)
        print_status(
            f"Starting 3 etcd members, 3 coordinators and {loop_count:,} tuners "
            f"at {self.speed:g} times real time. The first run also compiles the planner and the detector."
        )
        counts = choose_process_counts(self.scenario, self.speed, count_cores())
        async with open_demo(self.scenario, working_directory, self.speed, self.seed, counts) as demo:
            print_status(f"Live progress: {_format_web_url(demo)}")
            record_directory = self.output_directory or working_directory / "record"
            with open_progress_display(self.speed) as show_progress:
                progress = await demo.run_sweep(record_directory, show_progress)
            print("\nWorst couplings")
            print_couplings(await demo.client.get("/v1/couplings", limit=WORST_COUPLING_COUNT))
            print("\nScore against the ground truth")
            self._score = await asyncio.to_thread(score_directory, self.scenario, record_directory)
            report_score(self._score, as_json=False)
            print()
            self._print_addresses(demo)
            if warning := describe_overload(progress, self.speed):
                print_status(f"warning: {warning}")
            if not self.should_exit:
                print_status("Serving until Ctrl-C.")
                await asyncio.Future()

    def _print_addresses(self, demo: Demo) -> None:
        fields: dict[str, object] = {
            "Run record": self.output_directory,
            "API": demo.cluster.direct_endpoints,
        }
        if self.should_exit:
            fields["API"] = (
                f"{demo.cluster.direct_endpoints[0]} (closing; omit --exit to keep the API and web map)"
            )
        else:
            environment_path = demo.cluster.directory / CLIENT_DIRECTORY / "operator.env"
            fields["Web map"] = _format_web_url(demo)
            fields["Commands"] = f"source {shlex.quote(str(environment_path))} && vantra map"
        print_fields(fields)
        sys.stdout.flush()


def _format_web_url(demo: Demo) -> str:
    return f"{demo.cluster.direct_endpoints[0]}/#token={quote(demo.cluster.operator_credential, safe='')}"


def _copy_logs(working_directory: Path, log_directory: Path) -> None:
    for path in working_directory.rglob("*.log"):
        destination = log_directory / path.relative_to(working_directory)
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(path, destination)
