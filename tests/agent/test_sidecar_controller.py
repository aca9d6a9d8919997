"""A sidecar beside a controller that resets the parameter every 0.1 s."""

import asyncio

import aiohttp
import pytest

from tests.agent.harness import wait_until
from tests.agent.sidecar_harness import write_configuration
from vantra.agent.sidecar.server import Sidecar

NEUTRAL, HIGH = 8, 14
HOOKS = {
    "pause_controller": {"command": ["sh", "-c", "touch paused; sleep 0.2"]},
    "resume_controller": {"command": ["rm", "-f", "paused"]},
}


@pytest.fixture
async def pause_path(live):
    """Run the controller, and return the file whose existence pauses it."""
    path = live.directory / "paused"

    async def reset_parameter():
        async with aiohttp.ClientSession(live.plant_url) as session:
            while True:
                if not path.exists():
                    await session.post("/batch-2/parameters", json={"concurrency": NEUTRAL})
                await asyncio.sleep(0.1)

    task = asyncio.create_task(reset_parameter())
    yield path
    task.cancel()
    await asyncio.wait([task])


async def test_overwritten_push_is_void(live, pause_path):
    async with Sidecar(write_configuration(live)).serve_api():
        await live.start_push(HIGH, seconds=3)
        release_count = len(live.service.tokens)
        await wait_until(lambda: len(live.service.list_void_reasons()) >= release_count)
        assert None not in live.service.list_void_reasons()


async def test_hooks_pause_the_controller_for_the_hold(live, pause_path):
    async with Sidecar(write_configuration(live, **HOOKS)).serve_api():
        await live.start_push(HIGH, seconds=3)
        assert pause_path.exists()
        await wait_until(lambda: not pause_path.exists())
        assert live.service.list_void_reasons()[-1] is None


async def test_watchdog_resumes_the_controller_of_a_dead_sidecar(live, pause_path):
    path = write_configuration(live, **HOOKS)
    sidecar = await live.start_command(path)
    await live.start_command("watchdog", path)
    await live.start_push(HIGH)
    assert pause_path.exists()
    sidecar.kill()
    await wait_until(lambda: not pause_path.exists())
    assert live.get_value() == NEUTRAL
