"""The logger of aiohttp's servers, in the sidecar and in the nodes."""

import logging

from aiohttp.http_exceptions import HttpProcessingError
from aiohttp.log import server_logger


def get_server_logger() -> logging.Logger:
    server_logger.addFilter(_remove_request_text)
    return server_logger


def _remove_request_text(record: logging.LogRecord) -> bool:
    """A parser error quotes the malformed line, which may be the `Authorization` header."""
    if record.exc_info and isinstance(error := record.exc_info[1], HttpProcessingError):
        record.msg = f"{record.getMessage()}: the request is malformed ({type(error).__name__})"
        record.args = record.exc_info = None
    return True
