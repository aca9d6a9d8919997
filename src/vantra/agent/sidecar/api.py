"""The local HTTP API through which a tuner uses the sidecar. See docs/sidecar.md."""

import asyncio
import hmac
import secrets
import time
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.agent.async_agent import AsyncAgent
from vantra.agent.limits import Values
from vantra.agent.sidecar.configuration import Seconds
from vantra.agent.sidecar.http_client import PlantError
from vantra.agent.sidecar.metrics import SidecarMetrics
from vantra.agent.sidecar.sources import SourceReader, is_measured_before
from vantra.agent.trial import Trial
from vantra.files import write_atomically

MAX_OPEN_TRIAL_COUNT = 1000
HEALTH_PATH = "/healthz"
# The key allows writes to the actuator, so a Prometheus does not get it. No metric has a parameter's value.
METRICS_PATH = "/metrics"

_ENCODER = msgspec.json.Encoder(enc_hook=float)  # For a `DatedReading`.


class _TrialRequest(msgspec.Struct, forbid_unknown_fields=True):
    parameters: Values | None = None
    timeout_seconds: Seconds = 600.0
    max_wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=86_400)] | None = None


class _Participation(msgspec.Struct, forbid_unknown_fields=True):
    can_participate: bool


class _OpenTrial(NamedTuple):
    trial: Trial
    timer: asyncio.TimerHandle
    started_at: float  # After its write, on `time.monotonic`.


def _build_response(body: object, status: int = HTTPStatus.OK) -> web.Response:
    return web.Response(body=_ENCODER.encode(body) + b"\n", status=status, content_type="application/json")


class SidecarApi:
    def __init__(
        self,
        agent: AsyncAgent,
        apply: Callable[[Actuation], Awaitable[None]] | None,
        channels: SourceReader,
        veto_path: Path,
        api_key: str,
        metrics: SidecarMetrics,
    ) -> None:
        self._agent = agent
        self._metrics = metrics
        self._apply = apply
        self._channels = channels
        self._limits = agent.owner_limits
        self._veto_path = veto_path
        self._authorization = f"Bearer {api_key}"
        self._trials: dict[str, _OpenTrial] = {}

    def create_application(self) -> web.Application:
        application = web.Application(middlewares=[self._handle_request])
        application.add_routes(
            [
                web.post("/v1/trials", self._begin_trial),
                web.post("/v1/trials/{id}/end", self._end_trial),
                web.get("/v1/readings", self._get_readings),
                web.put("/v1/applied-parameters", self._record_parameters),
                web.put("/v1/hold-parameters", self._set_hold_parameters),
                web.put("/v1/participation", self._set_participation),
                web.post("/v1/abort", self._abort_experiment),
                web.get("/v1/status", self._get_status),
                web.get(HEALTH_PATH, self._get_health),
                web.get(METRICS_PATH, self._get_metrics),
            ]
        )
        return application

    @web.middleware
    async def _handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        authorization = request.headers.get("Authorization", "")
        has_key = authorization.isascii() and hmac.compare_digest(authorization, self._authorization)
        try:
            if not has_key and request.path not in (HEALTH_PATH, METRICS_PATH):
                raise web.HTTPUnauthorized(
                    text="Authorization must be 'Bearer KEY', with the key in api_key_file"
                )
            return await handler(request)
        except web.HTTPError as error:
            return _build_response({"error": error.text}, error.status)
        except (ValueError, msgspec.DecodeError) as error:
            return _build_response({"error": str(error)}, HTTPStatus.BAD_REQUEST)
        except (PlantError, WriteRejectedError) as error:
            return _build_response({"error": f"apply failed: {error}"}, HTTPStatus.BAD_GATEWAY)

    async def _begin_trial(self, request: web.Request) -> web.Response:
        body = msgspec.json.decode(await request.read() or b"{}", type=_TrialRequest)
        if body.parameters:
            self._validate_write(body.parameters)
        if len(self._trials) >= MAX_OPEN_TRIAL_COUNT:
            raise web.HTTPTooManyRequests(text=f"{len(self._trials)} trials are open; end one first")
        requested_at = time.monotonic()
        try:
            async with asyncio.timeout(body.max_wait_seconds):
                trial = await self._agent.begin_trial()
        except TimeoutError:
            text = f"the loop is still held after max_wait_seconds={body.max_wait_seconds:g}"
            raise web.HTTPConflict(text=text) from None
        except RuntimeError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error
        finally:
            self._metrics.wait_seconds.inc(time.monotonic() - requested_at)
        # A client that disconnects must not interrupt the write, nor leave its trial open.
        write = asyncio.create_task(self._apply_parameters(body.parameters))
        try:
            await asyncio.shield(write)
        except BaseException:
            write.add_done_callback(lambda _: self._agent.end_trial(trial))
            raise
        trial_id = secrets.token_hex(8)
        timer = asyncio.get_running_loop().call_later(body.timeout_seconds, self._close_trial, trial_id)
        self._trials[trial_id] = _OpenTrial(trial, timer, time.monotonic())
        return _build_response({"id": trial_id}, HTTPStatus.CREATED)

    def _validate_write(self, parameters: Values) -> None:
        loop = self._agent.loop_configuration
        if self._apply is None:
            raise ValueError("parameters is set, but the sidecar's configuration has no `apply`")
        if violation := self._limits.find_violation(parameters):
            raise ValueError(violation)
        if missing := sorted((self._limits.ranges or {}).keys() - parameters.keys()):
            raise ValueError(f"parameters lacks {missing}")
        if loop and (loop.min_dwell_seconds or loop.compute_ramp_seconds()):
            raise ValueError(
                "the loop has min_dwell_seconds or max_slew_rate, so its tuner must apply its own "
                "parameters within them; omit parameters"
            )

    async def _apply_parameters(self, parameters: Values | None) -> None:
        if parameters and self._apply:
            try:
                await self._apply(Actuation(parameters))
            except WriteRejectedError:
                raise
            except BaseException:
                self._agent.record_unresolved_write()
                raise
            self._agent.record_parameters(parameters)

    def _close_trial(self, trial_id: str) -> Trial:
        trial, timer, _ = self._trials.pop(trial_id)
        timer.cancel()
        self._agent.end_trial(trial)
        return trial

    async def _end_trial(self, request: web.Request) -> web.Response:
        trial_id, read_started_at = request.match_info["id"], time.monotonic()
        readings = await self._read_channels() if trial_id in self._trials else {}
        if trial_id not in self._trials:
            raise web.HTTPNotFound(
                text=f"trial {trial_id!r} is unknown, ended or expired; discard its result"
            )
        # An earlier sample shows a hold, a neighbor's push or another trial.
        started_at = self._trials[trial_id].started_at
        readings = {
            name: None if is_measured_before(x, started_at, read_started_at) else x
            for name, x in readings.items()
        }
        trial = self._close_trial(trial_id)
        self._metrics.trials.inc()
        self._metrics.disturbed_trials.inc(trial.is_disturbed)
        return _build_response(
            {
                "is_disturbed": trial.is_disturbed,
                "is_disturbed_by_neighbor": trial.is_disturbed_by_neighbor,
                "is_disturbed_by_settling": trial.is_disturbed_by_settling,
                "readings": readings,
            }
        )

    async def _read_channels(self) -> dict[str, float | None]:
        """A client that disconnects must not make a source look overdue."""
        return await asyncio.shield(self._channels.read_values())

    async def _get_readings(self, request: web.Request) -> web.Response:
        return _build_response(await self._read_channels())

    async def _record_parameters(self, request: web.Request) -> web.Response:
        parameters = msgspec.json.decode(await request.read(), type=Values)
        if violation := self._limits.find_violation(parameters):
            raise ValueError(violation)
        self._agent.record_parameters(parameters)
        return await self._get_status(request)

    async def _set_hold_parameters(self, request: web.Request) -> web.Response:
        self._agent.set_hold_parameters(msgspec.json.decode(await request.read(), type=Values | None))
        return await self._get_status(request)

    async def _set_participation(self, request: web.Request) -> web.Response:
        if msgspec.json.decode(await request.read(), type=_Participation).can_participate:
            self._veto_path.unlink(missing_ok=True)
        else:
            self._agent.abort_experiment()
            await asyncio.to_thread(write_atomically, self._veto_path, b"")
        return await self._get_status(request)

    async def _abort_experiment(self, request: web.Request) -> web.Response:
        self._agent.abort_experiment()
        return await self._get_status(request)

    async def _get_health(self, request: web.Request) -> web.Response:
        """A sidecar serves trials without a coordinator, so an outage of the service must not restart it."""
        return _build_response({"status": "ok"})

    async def _get_metrics(self, request: web.Request) -> web.Response:
        return web.Response(
            body=self._metrics.render_exposition(), content_type="text/plain", charset="utf-8"
        )

    async def _get_status(self, request: web.Request) -> web.Response:
        return _build_response(
            {
                "loop": self._agent.loop_id,
                "is_connected": self._agent.is_connected,
                "is_held": self._agent.is_held,
                "can_participate": not self._veto_path.exists(),
                "open_trial_count": len(self._trials),
                "recommended_ranges": self._agent.recommended_ranges,
            }
        )
