"""The recorder and the checker on real processes."""

import ast
import shutil
import subprocess
from pathlib import Path

import verification
from verification.campaign.deployment import VANTRA
from verification.campaign.runner import CampaignOptions, run_campaign
from verification.history import compact_logs, load_history
from verification.recorder import Workload
from verification.report import check_history, format_report
from verification.scenario import load_scenario


def test_verification_imports_nothing_from_the_product():
    imported_modules = set()
    for path in Path(verification.__file__).parent.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                imported_modules |= {alias.name for alias in node.names}
            elif isinstance(node, ast.ImportFrom):
                imported_modules.add(node.module)
    packages = {name.split(".")[0] for name in imported_modules}
    assert "aiohttp" in packages
    assert "vantra" not in packages


async def test_history_of_a_cluster_crash_with_a_rolled_back_disk_keeps_the_promises(tmp_path):
    scenario_directory, directory = tmp_path / "scenario", tmp_path / "history"
    subprocess.run(
        [*VANTRA, "scenario", "generate", scenario_directory, "--loops=12", "--seed=1"], check=True
    )
    options = CampaignOptions(
        ["pause-tuners", "retest", "kill-all-rollback"],
        speed=150,
        workload=Workload(reads_per_second=20),
        is_partial=True,
        fault_seconds=1,
    )
    await run_campaign(scenario_directory, directory, options)

    scenario = load_scenario(scenario_directory)
    report = check_history(load_history(scenario, directory), is_partial=True)
    # Noise differs between real runs, so P6's statistical check would fail in some of them by design.
    assert report.failed_checks <= {"P6 false alarms"}, format_report(report)
    assert report.counts["faults"] == 2
    assert report.counts["final_verdicts"] > 0

    compact_logs(directory / "load", directory / "compacted")
    shutil.rmtree(directory / "load")
    history = load_history(scenario, directory)
    assert check_history(history, is_partial=True) == report

    history.final_verdicts.clear()
    assert "P3 durable verdicts" in check_history(history, is_partial=True).failed_checks
