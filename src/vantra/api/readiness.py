"""Readiness of the routes that also work on a full store, where a starting worker gets no service time."""

from vantra.api.errors import ApiError
from vantra.api.routing import Services


def build_not_ready_error(
    services: Services, message: str = "the node is starting or has no quorum"
) -> ApiError:
    return ApiError(503, "not_ready", str(services.get_access_error() or message))


def is_ready_or_full(services: Services) -> bool:
    return services.is_ready or (services.is_readable and services.coordinator.election.is_store_full)


def require_ready_or_full(services: Services) -> None:
    if not is_ready_or_full(services):
        raise build_not_ready_error(services)
