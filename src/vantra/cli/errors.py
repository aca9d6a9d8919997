"""The error that commands report without a traceback."""


class CommandError(Exception):
    """Printed as `error: MESSAGE` on stderr; the process exits with `exit_code`."""

    def __init__(self, message: str, exit_code: int = 1) -> None:
        super().__init__(message)
        self.exit_code = exit_code
