"""The error format that the server and the client share."""

import msgspec


class ErrorBody(msgspec.Struct, frozen=True):
    """`code` is stable and meant for programs; `message` is meant for people."""

    code: str
    message: str


class ApiError(Exception):
    """A failed request. `status` is the HTTP status, or 0 if no response arrived."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
