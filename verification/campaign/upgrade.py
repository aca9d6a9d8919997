"""Upgrades a cluster one node at a time during a sweep, while its old agents stay connected."""

import asyncio
import logging
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from verification.campaign.deployment import VANTRA
from verification.campaign.injector import CampaignError, RecordingInjector
from verification.campaign.runner import (
    CampaignOptions,
    create_local_deployment,
    open_injector,
    record_sweeps,
    wait_for_sweep,
)
from verification.recorder import PAGE_SIZE
from verification.records import REQUESTS_FILE, append_row

ARCHIVED_SWEEP_ID = 1
UPGRADED_SWEEP_ID = 2
MAX_ATTEMPT_COUNT = 30
RETRY_SECONDS = 1
NODE_INTERVAL_SECONDS = 20
# They describe a response, not the stored data.
VOLATILE_FIELDS = frozenset({"revision", "next_cursor", "age_seconds"})

logger = logging.getLogger(__name__)


def find_package_path(interpreter: Path) -> Path:
    """Return the file from which `interpreter` imports the product, in this process's environment."""
    code = "import importlib.util; print(importlib.util.find_spec('vantra').origin)"
    return Path(subprocess.check_output([interpreter, "-c", code], text=True).strip()).resolve()


async def run_upgrade(
    scenario_directory: Path, output_directory: Path, old_installation: Path, options: CampaignOptions
) -> list[str]:
    """Record the upgrade's history in `output_directory`, and return the defects of the stored data."""
    deployment = create_local_deployment(output_directory, options)
    deployment.command = [str(old_installation.absolute() / "bin/python"), *VANTRA[1:]]
    deployment.initialize_cluster()
    async with open_injector(deployment, scenario_directory, fault_seconds=0) as injector:
        logger.info("Running sweep %d on the old installation", ARCHIVED_SWEEP_ID)
        await injector.send_command(0, "POST /v1/sweeps")
        await wait_for_sweep(injector)
        upgrade = _Upgrade(injector)
        await record_sweeps(injector, upgrade.replace_nodes(), options)
        await upgrade.compare_final_state("after the sweep")
        await upgrade.restore_backup()
    return upgrade.defects


class _Upgrade:
    def __init__(self, injector: RecordingInjector) -> None:
        self.defects: list[str] = []
        self._injector = injector
        self._deployment = injector.deployment
        self._backup_path = injector.deployment.directory / "old.backup"
        self._archive: dict[str, Any] = {}
        self._backup_verdicts: dict[str, Any] = {}

    async def replace_nodes(self) -> None:
        """The remaining old nodes serve the agents until the last one is replaced."""
        injector, deployment = self._injector, self._deployment
        await self._wait_for_round()
        self._archive = await self._fetch_archive(0)
        await self._save_backup()
        deployment.command, injector.fault_kind = VANTRA, "upgrade"

        def replace_all_nodes() -> None:
            for node in deployment.nodes:
                time.sleep(NODE_INTERVAL_SECONDS if node else 0)
                deployment.stop_node(node)
                deployment.start_nodes([node])

        async with injector.record_fault(replace_all_nodes, deployment.nodes):
            pass
        await self._wait_for_round()
        for node in deployment.nodes:
            self.defects += find_differences(self._archive, await self._fetch_archive(node), f"node {node}")

    async def restore_backup(self) -> None:
        """Restore the old installation's backup with the new one, and finish its sweep."""
        injector, deployment = self._injector, self._deployment
        logger.info("Restoring %s", self._backup_path)
        await asyncio.to_thread(deployment.restore_backup, 0, self._backup_path)
        deployment.start_nodes(deployment.nodes)
        await injector.wait_for_nodes()
        self.defects += find_differences(self._backup_verdicts, await self._fetch_verdicts(), "the backup")
        await injector.confirm_restore()
        await wait_for_sweep(injector)
        await self.compare_final_state("after the restore")

    async def compare_final_state(self, location: str) -> None:
        self.defects += find_differences(self._archive, await self._fetch_archive(0), location)
        sweep = await self._fetch_result(0, "GET /v1/sweep", id=UPGRADED_SWEEP_ID)
        decided_count = sweep["progress"]["coupled_count"] + sweep["progress"]["uncoupled_count"]
        if sweep["state"] != "completed" or decided_count != len(self._injector.scenario.candidate_pairs):
            self.defects.append(f"{location}: the sweep is incomplete: {sweep}")

    async def _save_backup(self) -> None:
        """Repeat until no verdict changes meanwhile, so that the backup's content is known."""
        while (verdicts := await self._fetch_verdicts()) != self._backup_verdicts:
            self._backup_verdicts = verdicts
            self._backup_path.unlink(missing_ok=True)
            await asyncio.to_thread(self._deployment.save_backup, 0, self._backup_path)

    async def _wait_for_round(self) -> None:
        sweep = await self._fetch_result(0, "GET /v1/sweep", id=UPGRADED_SWEEP_ID)
        if sweep["finished_at"]:
            raise CampaignError("the sweep finished before the upgrade did: use a larger scenario")
        count = sweep["progress"]["experiment_count"]
        await self._injector.wait_for_status(
            lambda status: status["sweep"]["progress"]["experiment_count"] != count
        )

    async def _fetch_archive(self, node: int) -> dict[str, Any]:
        """Return the fleet, and all that is stored of the finished sweep."""
        archive = {
            "fleet": await self._fetch_result(node, "GET /v1/fleet"),
            "sweep": await self._fetch_result(node, "GET /v1/sweep", id=ARCHIVED_SWEEP_ID),
        }
        for sender, receiver in self._injector.scenario.candidate_pairs:
            archive[f"{sender} -> {receiver}"] = await self._fetch_result(
                node, "GET /v1/pair", sender=sender, receiver=receiver, sweep=ARCHIVED_SWEEP_ID
            )
            del archive[f"{sender} -> {receiver}"]["trace"]  # It is kept only until its verdict is replaced.
        return archive

    async def _fetch_verdicts(self) -> dict[str, Any]:
        page = await self._fetch_result(0, "GET /v1/verdicts", limit=PAGE_SIZE)
        rows = page["items"]
        while cursor := page["next_cursor"]:
            page = await self._fetch_result(0, "GET /v1/verdicts", limit=PAGE_SIZE, cursor=cursor)
            rows += page["items"]
        for row in rows:
            if row["coupled"]:
                pair = await self._fetch_result(
                    0, "GET /v1/pair", sender=row["sender"], receiver=row["receiver"]
                )
                row["trace"] = pair["trace"]
        return {f"{row['sender']} -> {row['receiver']}": row for row in rows}

    async def _fetch_result(self, node: int, route: str, **arguments: Any) -> Any:
        """Repeat a read that an overloaded node refuses. `check_statuses` checks each refusal."""
        client = self._injector.client
        for _ in range(MAX_ATTEMPT_COUNT):
            if (request := await client.send_request(node, route, **arguments)).status != 429:
                break
            append_row(client.directory / REQUESTS_FILE, request)
            await asyncio.sleep(RETRY_SECONDS)
        if not request.is_successful:
            raise CampaignError(f"{request} failed")
        return request.result


def find_differences(expected: Any, actual: Any, location: str) -> Iterator[str]:
    """Yield each value of the JSON document `expected` that `actual` lacks. `actual` may add fields."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        for name in sorted(expected.keys() - VOLATILE_FIELDS):
            yield from find_differences(expected[name], actual.get(name, "absent"), f"{location}: {name}")
    elif isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        for index, item in enumerate(expected):
            yield from find_differences(item, actual[index], f"{location}[{index}]")
    elif actual != expected:
        yield f"{location} is {actual!r:.200}, expected {expected!r:.200}"
