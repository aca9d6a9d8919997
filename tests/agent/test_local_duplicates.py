"""P5: a second process on the same machine that runs trials, but cannot reach the cluster."""

import pytest
from aiohttp.test_utils import unused_port

from tests.agent.harness import HIGH, LOOP, wait_until
from vantra import AsyncAgent
from vantra.protocol.records import VoidReason


@pytest.mark.parametrize("credential", [None, "of-another-cluster"])
async def test_offline_process_of_the_same_loop_voids_a_push(live, credential):
    def record_write(actuation):
        live.writes.append((actuation["setpoint"], actuation.token))

    options = {"read": lambda: {"supply_temp": 18}, "apply": record_write}
    duplicate = AsyncAgent(
        LOOP.id,
        f"http://127.0.0.1:{unused_port()}",
        credential=credential,
        state_directory=live.directory / "second",
        **options,
    )
    async with AsyncAgent(LOOP.id, **options), duplicate:
        await live.start_push(HIGH, seconds=8)
        count = len(live.service.list_void_reasons())
        async with duplicate.trial():
            await wait_until(lambda: len(live.service.list_void_reasons()) > count)
        assert (live.service.list_void_reasons()[-1] is VoidReason.ACTUATOR_ERROR) == (credential is None)
