"""The error format that the server and the client share."""

import msgspec

# Every response of a node has this header, so a client can tell it from another server's.
API_VERSION_HEADER = "Vantra-Api-Version"
RETRY_AFTER_SECONDS = 1


class ErrorBody(msgspec.Struct, frozen=True):
    """`code` is stable and meant for programs; `message` is meant for people."""

    code: str
    message: str


class ApiError(Exception):
    """A failed request. `status` is the HTTP status, or 0 if no response arrived."""

    def __init__(
        self, status: int, code: str, message: str, retry_seconds: int = RETRY_AFTER_SECONDS
    ) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.retry_seconds = retry_seconds  # The `Retry-After` of status 429 or 503.
