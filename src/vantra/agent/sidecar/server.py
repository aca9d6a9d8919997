"""Assembles a sidecar from its configuration file and serves its API."""

import contextlib
import functools
import secrets
from collections.abc import AsyncIterator
from pathlib import Path

from aiohttp import web

from vantra.agent.actuation import Actuation
from vantra.agent.async_agent import AsyncAgent
from vantra.agent.callbacks import ControllerCallback
from vantra.agent.file_storage import FileMarkerStorage
from vantra.agent.sidecar.api import SidecarApi
from vantra.agent.sidecar.configuration import Target, load_configuration
from vantra.agent.sidecar.metrics import SidecarMetrics
from vantra.agent.sidecar.request_logs import get_server_logger
from vantra.agent.sidecar.sources import SourceReader
from vantra.agent.sidecar.targets import apply_actuation, validate_values
from vantra.clock import Clock
from vantra.files import write_atomically

MIN_API_KEY_LENGTH = 16
SHUTDOWN_TIMEOUT_SECONDS = 2.0


class Sidecar:
    def __init__(self, configuration_path: Path, clock: Clock | None = None) -> None:
        self._configuration = configuration = load_configuration(configuration_path)
        directory = configuration_path.absolute().parent

        def resolve_path(path: str | None) -> Path | None:
            return directory / Path(path).expanduser() if path else None

        def bind_hook(target: Target | None) -> ControllerCallback | None:
            return functools.partial(apply_actuation, target, directory, Actuation({})) if target else None

        storage = FileMarkerStorage(configuration.loop, resolve_path(configuration.state_directory))
        self._veto_path = storage.marker_path.with_suffix(".veto")
        self.api_key_path = resolve_path(configuration.api_key_file) or storage.marker_path.with_suffix(
            ".key"
        )
        self._channels = SourceReader(configuration.channels)
        parameters, target = SourceReader(configuration.read_parameters), configuration.apply
        self._metrics = SidecarMetrics(configuration.loop)
        apply = functools.partial(apply_actuation, target, directory) if target else None
        self._apply = self._metrics.observe_writes(apply) if apply else None
        credential_path = resolve_path(configuration.credential_file)
        self.agent = AsyncAgent(
            configuration.loop,
            configuration.endpoints,
            apply=self._apply,
            read=self._channels.read_values,
            read_parameters=parameters.read_values if configuration.read_parameters else None,
            can_participate=lambda: not self._veto_path.exists(),
            pause_controller=bind_hook(configuration.pause_controller),
            resume_controller=bind_hook(configuration.resume_controller),
            reports_trials=configuration.reports_trials,
            reports_objective=configuration.reports_objective,
            steps=configuration.steps,
            limits=configuration.limits,
            max_hold_seconds=configuration.max_hold_seconds,
            max_apply_seconds=configuration.max_apply_seconds,
            credential=credential_path.read_text() if credential_path else None,
            ca_file=resolve_path(configuration.ca_file),
            marker_storage=storage,
            clock=clock,
        )
        self._metrics.observe_agent(self.agent, lambda: not self._veto_path.exists())
        if configuration.apply:
            self.agent.validate_write = functools.partial(validate_values, configuration.apply)

    @contextlib.asynccontextmanager
    async def serve_api(self) -> AsyncIterator[str]:
        """Run the agent and the API, and yield the API's URL."""
        configuration = self._configuration
        async with contextlib.AsyncExitStack() as cleanup, self.agent:
            api = SidecarApi(
                self.agent, self._apply, self._channels, self._veto_path, self._load_api_key(), self._metrics
            )
            runner = web.AppRunner(
                api.create_application(),
                access_log=None,
                logger=get_server_logger(),
                handler_cancellation=True,
                shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS,
            )
            await runner.setup()
            cleanup.push_async_callback(runner.cleanup)
            await web.TCPSite(runner, configuration.listen_host, configuration.listen_port).start()
            host, port = runner.addresses[0][:2]
            yield f"http://[{host}]:{port}" if ":" in host else f"http://{host}:{port}"

    def _load_api_key(self) -> str:
        if not self.api_key_path.exists():
            write_atomically(self.api_key_path, secrets.token_urlsafe(32).encode())
        api_key = self.api_key_path.read_text().strip()
        if len(api_key) < MIN_API_KEY_LENGTH or not api_key.isascii():
            raise ValueError(
                f"api_key_file={self.api_key_path} must hold at least {MIN_API_KEY_LENGTH} ASCII characters"
            )
        return api_key
