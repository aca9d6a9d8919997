"""The route table. Handlers' type annotations drive decoding, encoding and the OpenAPI document."""

import inspect
import json
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any, TypeVar, get_type_hints

import msgspec
from aiohttp import web

from vantra.api.access import AccessControl
from vantra.api.admission import Priority, ReadAdmission
from vantra.api.agent_limits import LoopLimits
from vantra.api.credentials import Principal, Role
from vantra.api.errors import ApiError
from vantra.api.group_health import GroupHealth
from vantra.api.keepalives import KeepaliveSender
from vantra.api.metrics import WorkerMetrics
from vantra.api.pauses import PauseMonitor
from vantra.api.peer_revocations import PeerRevocations
from vantra.api.redaction import Redactor
from vantra.api.stop_forwarder import StopForwarder
from vantra.coordinator.maps.loop_activity import LoopActivity
from vantra.coordinator.node import Coordinator
from vantra.fleet.visibility import Visibility
from vantra.store.interface import Store
from vantra.store.snapshot_reads import CursorPin

MAX_BODY_BYTES = 2**20

PUBLIC: tuple[Role, ...] = ()
READERS = (Role.READER, Role.OPERATOR)
OPERATORS = (Role.OPERATOR,)
READERS_AND_LOOPS = (*READERS, Role.LOOP)

# Raises `StoreError` unless the node's own etcd member votes and has caught up.
MemberProbe = Callable[[], Awaitable[None]]
AUTHORIZE_CHANGE = web.AppKey[Callable[[web.Request], Awaitable[None]]]("authorize_change")
Handler = TypeVar("Handler", bound=Callable[..., Awaitable[Any]])


@dataclass(frozen=True)
class Services:
    worker_id: str
    store: Store
    coordinator: Coordinator
    access: AccessControl
    peer_revocations: PeerRevocations
    metrics: WorkerMetrics
    stop_forwarder: StopForwarder
    keepalives: KeepaliveSender
    probe_member: MemberProbe | None
    get_access_error: Callable[[], Exception | None]  # Why etcd refuses this node, if it does.
    loop_limits: dict[str, LoopLimits] = field(default_factory=lambda: defaultdict(LoopLimits), kw_only=True)
    admission: ReadAdmission = field(default_factory=ReadAdmission, kw_only=True)
    pauses: PauseMonitor = field(kw_only=True)
    loop_activity: LoopActivity = field(kw_only=True)
    group_health: GroupHealth = field(kw_only=True)
    cursor_pin: CursorPin = field(default_factory=CursorPin, kw_only=True)

    @property
    def is_readable(self) -> bool:
        return self.coordinator.is_readable and self.access.is_loaded

    @property
    def is_ready(self) -> bool:
        return self.coordinator.is_ready and self.access.is_loaded


@dataclass(frozen=True, slots=True)
class RequestContext:
    services: Services
    request: web.Request
    principal: Principal

    @property
    def coordinator(self) -> Coordinator:
        return self.services.coordinator

    @property
    def actor(self) -> str:
        """The name that the audit log records."""
        return self.principal.subject

    @property
    def visibility(self) -> Visibility:
        return self.principal.visibility

    @property
    def redactor(self) -> Redactor:
        """It has this worker's fleet, which a linearizable read of the fleet brings up to date."""
        return Redactor(self.visibility, self.coordinator.fleets.topology)

    def is_abandoned(self) -> bool:
        return has_client_left(self.request)


def has_client_left(request: web.Request) -> bool:
    return request.transport is None or request.transport.is_closing()


@dataclass(frozen=True)
class Route:
    method: str
    path: str
    roles: tuple[Role, ...]
    handler: Callable[..., Awaitable[Any]]
    input_type: Any  # A struct for the query of a GET or for a JSON body; None if there is neither.
    output_type: Any  # Encoded as JSON, unless it is `web.StreamResponse`.
    requires_ready: bool
    requires_time: bool  # If False, a worker is ready enough before it knows the service time.
    # The handler applies `RequestContext.visibility`. Other routes refuse a credential that has an owner.
    serves_owners: bool
    max_body_bytes: int
    is_lenient: bool  # Whether the strings of a JSON body may be badly encoded.
    # If set, the handler reads the body itself and `input_type` describes the query.
    request_media_types: tuple[str, ...]
    response_media_types: tuple[str, ...]

    def get_priority(self, principal: Principal) -> Priority:
        """A route that answers without a quorum serves stops or monitoring, and reads no map."""
        if self.method != "GET" or not self.requires_ready or self.path == "/v1/quarantines":
            return Priority.CONTROL
        if self.path == "/v1/export":
            return Priority.EXPORT
        is_operator = principal.role is Role.OPERATOR and not principal.owner
        return Priority.OPERATOR_READ if is_operator else Priority.READ

    @property
    def has_json_body(self) -> bool:
        return self.method != "GET" and not self.request_media_types and self.input_type is not None


class RouteTable(list[Route]):
    def register_route(
        self,
        method: str,
        path: str,
        roles: tuple[Role, ...],
        *,
        requires_ready: bool = True,
        requires_time: bool = True,
        serves_owners: bool = False,
        max_body_bytes: int = MAX_BODY_BYTES,
        is_lenient: bool = False,
        request_media_types: tuple[str, ...] = (),
        response_media_types: tuple[str, ...] = (),
    ) -> Callable[[Handler], Handler]:
        """Decorate `async def handler(context[, input]) -> output`; its docstring is the description."""

        def register_handler(handler: Handler) -> Handler:
            hints = get_type_hints(handler)
            _, *input_names = inspect.signature(handler).parameters
            route = Route(
                method=method,
                path=path,
                roles=roles,
                handler=handler,
                input_type=hints[input_names[0]] if input_names else None,
                output_type=hints["return"],
                requires_ready=requires_ready,
                requires_time=requires_time,
                serves_owners=serves_owners,
                max_body_bytes=max_body_bytes,
                is_lenient=is_lenient,
                request_media_types=request_media_types,
                response_media_types=response_media_types,
            )
            self.append(route)
            return handler

        return register_handler


class _NoInput(msgspec.Struct, forbid_unknown_fields=True):
    pass


async def decode_arguments(route: Route, request: web.Request) -> tuple[Any, ...]:
    """Return the handler's arguments after the context. Input that it would ignore is refused."""
    query = dict(request.query)
    for name in query:
        if len(values := request.query.getall(name)) > 1:
            raise ApiError(400, "invalid_request", f"query parameter {name!r} is repeated: {values!r}")
    query_type = _NoInput if route.has_json_body else route.input_type or _NoInput
    try:
        decoded = msgspec.convert(query, query_type, strict=False)
    except msgspec.ValidationError as error:
        raise ApiError(400, "invalid_request", f"invalid query {query!r}: {error}") from None
    if route.method != "GET" and not route.request_media_types:
        body = await read_body(request, route.max_body_bytes)
        if not body and route.method == "POST":  # An empty PUT would reset every setting.
            body = b"{}"
        try:
            if route.is_lenient:
                decoded = msgspec.convert(
                    json.loads(body.decode(errors="replace"), strict=False), route.input_type
                )
            else:
                decoded = msgspec.json.decode(body, type=route.input_type or _NoInput)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise ApiError(400, "invalid_request", f"invalid JSON body: {error}") from None
    return (decoded,) if route.input_type else ()


async def read_body(request: web.Request, max_bytes: int) -> bytes:
    """Authorize the request once it is complete, because a client can delay its body past a revocation."""
    error = ApiError(413, "too_large", f"the body of {request.path} must have at most {max_bytes} bytes")
    if (request.content_length or 0) > max_bytes:
        raise error
    body = bytearray()
    async for chunk in request.content.iter_any():
        body += chunk
        if len(body) > max_bytes:
            raise error
    await request.app[AUTHORIZE_CHANGE](request)
    return bytes(body)
