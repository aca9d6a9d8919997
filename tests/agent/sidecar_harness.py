"""Configuration files and a Prometheus server for the sidecar's tests."""

import asyncio
import json
import os
import shutil

import yaml
from aiohttp.test_utils import unused_port

from tests.agent.harness import EXAMPLE_DIRECTORY
from vantra.agent.sidecar.configuration import PrometheusSource, Source
from vantra.agent.sidecar.sources import SourceReader


def write_configuration(live, **changes):
    text = (EXAMPLE_DIRECTORY / "sidecar.yaml").read_text().replace("http://127.0.0.1:7470", live.plant_url)
    path = live.directory / "sidecar.yaml"
    path.write_text(yaml.safe_dump(yaml.safe_load(text) | {"listen_port": 0} | changes))
    return path


async def query_prometheus(url, query, **options):
    reader = SourceReader({"value": Source(prometheus=PrometheusSource(query, url=url, **options))})
    return (await reader.read_values())["value"]


async def start_prometheus(live, exporter_url, *job_names):
    """Scrape `exporter_url`/JOB twice a second. Return the server's URL once each job has succeeded."""
    binary = os.environ.get("VANTRA_PROMETHEUS") or shutil.which("prometheus")
    assert binary, "install prometheus or set VANTRA_PROMETHEUS; `make test` does this"
    targets = [{"targets": [exporter_url.removeprefix("http://")]}]
    jobs = [
        {"job_name": name, "metrics_path": f"/{name}", "scrape_interval": "500ms", "static_configs": targets}
        for name in job_names
    ]
    path = live.directory / "prometheus.yaml"
    path.write_text(json.dumps({"scrape_configs": jobs}))
    address = f"127.0.0.1:{unused_port()}"
    await live.start_process(
        binary,
        f"--config.file={path}",
        f"--storage.tsdb.path={live.directory / 'tsdb'}",
        f"--web.listen-address={address}",
        "--log.level=warn",
    )
    async with asyncio.timeout(90):
        while await query_prometheus(f"http://{address}", "sum(up)") != len(job_names):
            await asyncio.sleep(0.2)
    return f"http://{address}"
