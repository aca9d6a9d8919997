"""Follows a coordinator's advice on which of the agent's own endpoints to try first."""

from collections.abc import Iterable

from msgspec.structs import replace

from vantra.protocol.messages import CoordinatorMessage, Hello, Rebalance, Route, Welcome, compute_endpoint_id

MIN_ROUTED_ENDPOINT_COUNT = 4  # Each of three nodes serves every partition.


class RouteTracker:
    """An agent dials no other endpoint than its own, so one behind a load balancer has no route."""

    def __init__(self, endpoints: Iterable[str]) -> None:
        self._endpoints = {compute_endpoint_id(endpoint): endpoint for endpoint in endpoints}
        # Those to which a `Rebalance` sent the agent in vain. Its `Hello` omits them, so no move repeats.
        self._missed_endpoints: set[str] = set()
        self._is_moving = False

    def complete_hello(self, hello: Hello, endpoint: str) -> Hello:
        """`endpoint` is that of the connection."""
        if len(self._endpoints) < MIN_ROUTED_ENDPOINT_COUNT:
            return hello
        self._missed_endpoints.discard(endpoint)
        return replace(
            hello,
            endpoint_ids=tuple(x for x, y in self._endpoints.items() if y not in self._missed_endpoints),
        )

    def read_route(self, message: CoordinatorMessage) -> list[str]:
        """Return the endpoints that the next connection should try first, if `message` names any."""
        if isinstance(message, Welcome):
            if not self._is_moving:
                self._missed_endpoints.clear()
            self._is_moving = False
        if not isinstance(message, Route | Rebalance):
            return []
        route = [self._endpoints[x] for x in message.route if x in self._endpoints]
        if isinstance(message, Rebalance):
            self._is_moving = True
            self._missed_endpoints.update(route[:1])
        return route
