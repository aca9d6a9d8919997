"""Builds the aiohttp application: authorization, error mapping and response headers."""

import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import nullcontext
from functools import cache, partial

import msgspec
from aiohttp import web
from numpy.linalg import LinAlgError

from vantra.api import agent_socket
from vantra.api.admission import Priority
from vantra.api.credentials import Principal, Role
from vantra.api.errors import API_VERSION_HEADER, ApiError, ErrorBody
from vantra.api.openapi import build_openapi_document
from vantra.api.peer_client import PEER_PATH
from vantra.api.readiness import build_not_ready_error
from vantra.api.routes import (
    costs,
    credentials,
    diagnoses,
    export,
    fleet,
    investigations,
    loop_metrics,
    maps,
    monitoring,
    nodes,
    owners,
    peers,
    safety,
    sweeps,
)
from vantra.api.routing import (
    AUTHORIZE_CHANGE,
    PUBLIC,
    RequestContext,
    Route,
    RouteTable,
    Services,
    decode_arguments,
    has_client_left,
)
from vantra.api.stalled_exports import abort_if_stalled
from vantra.api.static_files import add_static_routes
from vantra.coordinator.owner_requests import ApprovalRequiredError
from vantra.fleet.visibility import AccessDeniedError
from vantra.protocol.sweeps import ConflictError
from vantra.store.group_fences import GroupUnavailableError
from vantra.store.interface import CompactedError, StoreAccessError, StoreError, StoreFullError

logger = logging.getLogger(__name__)

SECURITY_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
}
MAX_ERROR_LENGTH = 20_000
_ANONYMOUS = Principal(Role.READER, "", "", 0)

routes = RouteTable(
    route
    for module in (
        maps,
        export,
        sweeps,
        diagnoses,
        investigations,
        costs,
        fleet,
        owners,
        safety,
        credentials,
        nodes,
        monitoring,
        loop_metrics,
        peers,
        agent_socket,
    )
    for route in module.routes
)


@routes.register_route(
    "GET", "/v1/openapi.json", PUBLIC, requires_ready=False, response_media_types=("application/json",)
)
async def get_openapi_document(context: RequestContext) -> web.StreamResponse:
    """Get the OpenAPI document."""
    return web.Response(body=_encode_openapi_document(), content_type="application/json")


@cache
def _encode_openapi_document() -> bytes:
    return msgspec.json.encode(build_openapi_document(routes))


def create_application(services: Services) -> web.Application:
    application = web.Application(middlewares=[_convert_router_errors])
    matches = {
        application.router.add_route(
            route.method, route.path, partial(_handle_request, services, route)
        ): route
        for route in routes
    }
    application[AUTHORIZE_CHANGE] = lambda request: _authorize_change(
        services, matches[request.match_info.route], request
    )
    add_static_routes(application.router)
    application.on_response_prepare.append(_add_headers)
    return application


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(SECURITY_HEADERS)
    response.headers[API_VERSION_HEADER] = "1"
    response.headers.setdefault("Cache-Control", "no-store")


@web.middleware
async def _convert_router_errors(
    request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPMethodNotAllowed as error:
        message = f"{request.path} accepts {error.headers['Allow']}, not {request.method}"
        response = _build_error_response(ApiError(405, "method_not_allowed", message))
        response.headers["Allow"] = error.headers["Allow"]
        return response
    except web.HTTPNotFound:
        return _build_error_response(ApiError(404, "not_found", f"no route has the path {request.path!r}"))


async def _handle_request(services: Services, route: Route, request: web.Request) -> web.StreamResponse:
    start = time.perf_counter()
    principal = _ANONYMOUS
    response: web.StreamResponse
    try:
        if route.roles:
            principal = services.access.authenticate_header(request.headers.get("Authorization", ""))
            if not (route.requires_ready or services.is_readable or principal.role is Role.NODE):
                await services.peer_revocations.is_loaded.wait()
            _authorize_request(services, route, principal)
        arguments = await decode_arguments(route, request)
        response = await _run_handler(route, RequestContext(services, request, principal), arguments)
    except Exception as error:
        response = _build_error_response(_convert_error(error, has_cursor="cursor" in request.query))
    seconds = time.perf_counter() - start
    services.metrics.record_request(route.method, route.path, response.status, seconds)
    if route.method != "GET" and principal is not _ANONYMOUS and route.path != PEER_PATH:
        fields = {"actor": principal.subject, "status": response.status, "seconds": round(seconds, 4)}
        logger.info("%s %s", route.method, route.path, extra=fields)
    return response


async def _run_handler(
    route: Route, context: RequestContext, arguments: tuple[object, ...]
) -> web.StreamResponse:
    admission, priority = context.services.admission, route.get_priority(context.principal)

    async def read_body() -> bytes:
        return msgspec.json.encode(await route.handler(context, *arguments))

    if route.output_type is web.StreamResponse:
        async with admission.admit_request(priority):
            is_export = priority is Priority.EXPORT
            with (
                abort_if_stalled(context.request, admission.is_export_limit_reached)
                if is_export
                else nullcontext()
            ):
                response: web.StreamResponse = await route.handler(context, *arguments)
            return response
    if priority is Priority.CONTROL:
        body = await read_body()
    else:  # The result of a read depends only on its URL and on what its credential covers.
        body = await admission.share_read(
            priority, f"{context.visibility} {context.request.raw_path}", read_body
        )
    return web.Response(body=body, content_type="application/json")


def _authorize_request(services: Services, route: Route, principal: Principal) -> None:
    if principal.role not in route.roles:
        raise ApiError(
            403,
            "forbidden",
            f"{route.method} {route.path} needs the role {' or '.join(route.roles)}, "
            f"but the credential has the role {principal.role}",
        )
    if principal.owner and not route.serves_owners:
        raise ApiError(
            403,
            "forbidden",
            f"{route.method} {route.path} concerns the whole fleet, "
            f"but the credential is restricted to owner {principal.owner!r}",
        )
    if not route.requires_ready:
        if not services.is_ready:
            services.access.check_saved_revocation(principal)
        if not services.is_readable:
            services.peer_revocations.check_revocation(principal)
        return
    if not (services.is_ready if route.requires_time else services.is_readable):
        raise build_not_ready_error(services)


async def _authorize_change(services: Services, route: Route, request: web.Request) -> None:
    principal = services.access.authenticate_header(request.headers["Authorization"])
    _authorize_request(services, route, principal)
    if route.requires_ready:
        try:
            await services.access.check_revocation(principal)
        except StoreError as error:
            raise build_not_ready_error(services, f"the node has no quorum: {error}") from error
        # After a pause of this node, the client may long since have repeated the change on another.
        if has_client_left(request):
            raise ApiError(503, "not_ready", "the client has closed the connection, so nothing is changed")


def _convert_error(error: Exception, *, has_cursor: bool) -> ApiError:
    match error:
        case ApiError():
            return error
        case web.HTTPException():
            return ApiError(error.status, "invalid_request", error.text or error.reason)
        case AccessDeniedError():
            return ApiError(403, "forbidden", str(error))
        case ApprovalRequiredError():
            return ApiError(403, "approval_required", str(error))
        case ConflictError():
            return ApiError(409, "conflict", str(error))
        case CompactedError() if not has_cursor:
            return ApiError(503, "unavailable", f"the request outlasted its snapshot: {error}")
        case CompactedError():
            return ApiError(410, "snapshot_expired", "the snapshot has expired; restart from the first page")
        case StoreFullError():
            return ApiError(507, "store_full", f"the store is full: {error}")
        case StoreAccessError() | GroupUnavailableError():
            return ApiError(503, "unavailable", str(error))
        case StoreError() | TimeoutError():
            return ApiError(503, "unavailable", f"the node has no quorum: {error}")
        case msgspec.MsgspecError() | LinAlgError():  # These are `ValueError`s, but not about the request.
            pass
        case ValueError() | ConnectionError() | web.RequestPayloadError():
            return ApiError(400, "invalid_request", str(error))
        case LookupError() if not isinstance(error, KeyError | IndexError):
            return ApiError(404, "not_found", str(error))
    logger.error("A request failed unexpectedly", exc_info=error)
    return ApiError(500, "internal_error", "the request failed unexpectedly; the node's log has the cause")


def _build_error_response(error: ApiError) -> web.Response:
    retry_headers = {"Retry-After": str(error.retry_seconds)}
    return web.Response(
        status=error.status,
        body=msgspec.json.encode(ErrorBody(error.code, str(error)[:MAX_ERROR_LENGTH])),
        content_type="application/json",
        headers={401: {"WWW-Authenticate": "Bearer"}, 429: retry_headers, 503: retry_headers}.get(
            error.status
        ),
    )
