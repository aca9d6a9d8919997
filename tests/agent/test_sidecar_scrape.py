"""A real Prometheus scrapes the sidecar's metrics."""

import asyncio

from tests.agent.sidecar_harness import query_prometheus, start_prometheus, write_configuration
from tests.agent.test_sidecar import HIGH
from vantra.agent.sidecar.server import Sidecar


async def test_prometheus_records_a_push(live):
    async with Sidecar(write_configuration(live)).serve_api() as sidecar_url:
        url = await start_prometheus(live, sidecar_url, "metrics")
        assert await query_prometheus(url, 'vantra_sidecar_pulses_total{loop="batch-2"}') == 0
        await live.start_push(HIGH)
        async with asyncio.timeout(60):
            while await query_prometheus(url, "vantra_sidecar_pushing * vantra_sidecar_pulses_total") != 1:
                await asyncio.sleep(0.2)
