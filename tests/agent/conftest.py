"""Real sockets and processes for the agent's tests."""

import asyncio
import contextlib
import itertools
import os
import signal
import sys
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from examples.joining.plant import create_application
from tests.agent.harness import EXAMPLE_DIRECTORY, ScriptedService, wait_until
from vantra.fleet.loading import load_fleet
from vantra.protocol import messages

CREDENTIAL = f"test-credential-{os.getpid()}"  # Agents of parallel tests are no duplicates of each other.


class SocketConnection:
    def __init__(self, socket, transport):
        self.socket = socket
        self.transport = transport
        self.tasks = []

    def deliver_message(self, message):
        self.tasks.append(asyncio.create_task(self.socket.send_bytes(messages.encode_message(message))))


class LiveEnvironment:
    """The example's plant, a scripted service on two ports, and child processes that use both."""

    def __init__(self, directory, cleanup):
        self.directory = directory
        self.cleanup = cleanup
        fleet = load_fleet(EXAMPLE_DIRECTORY / "fleet.yaml")
        self.fleet = replace(
            fleet,
            loops=tuple(replace(loop, max_apply_seconds=0.5) for loop in fleet.loops),
            settings=replace(fleet.settings, min_rest_seconds=0),
        )
        self.service = ScriptedService(get_time=time.monotonic)
        self.writes = []
        self.round_ids = itertools.count(1)

    async def start_server(self, application):
        server = await self.cleanup.enter_async_context(TestServer(application))
        return f"http://127.0.0.1:{server.port}"

    async def start_servers(self):
        plant = create_application()
        plant.middlewares.append(self.record_write)
        self.plant_url = await self.start_server(plant)
        self.endpoints = []
        for _ in range(2):
            application = web.Application()
            application.router.add_get(messages.AGENT_PATH, self.serve_agent)
            self.endpoints.append(await self.start_server(application))

    @web.middleware
    async def record_write(self, request, handler):
        response = await handler(request)
        if request.method == "POST" and request.path.endswith("/parameters"):
            [value] = (await request.json()).values()
            self.writes.append((value, request.headers.get("Vantra-Token")))
        return response

    async def serve_agent(self, request):
        if request.headers["Authorization"] != f"Bearer {CREDENTIAL}":
            raise web.HTTPUnauthorized
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        connection = SocketConnection(socket, request.transport)
        async for frame in socket:
            message = messages.decode_agent_message(frame.data)
            if isinstance(message, messages.Hello):
                [loop] = [loop for loop in self.fleet.loops if loop.id == message.loop]
                self.service.welcome = messages.Welcome(loop, self.fleet.settings)
            self.service.handle_message(connection, message)
        return socket

    async def start_process(self, *command):
        process = await asyncio.create_subprocess_exec(
            *command, stdout=asyncio.subprocess.PIPE, cwd=EXAMPLE_DIRECTORY, process_group=0
        )

        async def kill_process():
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
            await process.communicate()

        self.cleanup.push_async_callback(kill_process)
        return process

    async def start_command(self, *arguments):
        return await self.start_process(sys.executable, "-m", "vantra", "agent", *arguments)

    def get_value(self):
        return self.writes[-1][0] if self.writes else None

    async def start_push(self, push_value, seconds=100):
        """Assign rounds until a push is in force. Like the real service, it retries a voided round."""
        await wait_until(lambda: self.service.list_messages(messages.Availability))
        while self.get_value() != push_value:
            now, count = time.monotonic(), len(self.service.list_void_reasons())
            round_id = next(self.round_ids)
            self.service.assign_round(
                [(now + 3, now + 3 + seconds)], round_id=round_id, hold=(now + 1, now + 5 + seconds)
            )
            await wait_until(
                lambda count=count: (
                    self.get_value() == push_value or len(self.service.list_void_reasons()) > count
                )
            )
            if self.get_value() != push_value:
                assert round_id < 20, self.service.list_void_reasons()
                self.service.send_message(messages.CancelRound(round_id))
                await asyncio.sleep(1)


@pytest.fixture
async def live(tmp_path, monkeypatch):
    async with contextlib.AsyncExitStack() as cleanup:
        environment = LiveEnvironment(tmp_path, cleanup)
        await environment.start_servers()
        monkeypatch.setenv("VANTRA_ENDPOINTS", ",".join(environment.endpoints))
        monkeypatch.setenv("VANTRA_CREDENTIAL", CREDENTIAL)
        monkeypatch.setenv("VANTRA_STATE_DIRECTORY", str(tmp_path / "state"))
        monkeypatch.setenv("PLANT_URL", environment.plant_url)
        yield environment
