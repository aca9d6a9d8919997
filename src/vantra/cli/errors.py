"""The error that commands report without a traceback."""

import contextlib
import io
import sys
from collections.abc import Iterator

from vantra.documents.errors import DocumentError


class CommandError(Exception):
    """Printed as `error: MESSAGE` on stderr; the process exits with `exit_code`."""

    def __init__(self, message: str, exit_code: int = 1) -> None:
        super().__init__(message)
        self.exit_code = exit_code


@contextlib.contextmanager
def exit_on_error() -> Iterator[None]:
    if isinstance(sys.stdout, io.TextIOWrapper):  # A unit such as °C is no error in an ASCII locale.
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        yield
    except (CommandError, DocumentError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(error.exit_code if isinstance(error, CommandError) else 1)
