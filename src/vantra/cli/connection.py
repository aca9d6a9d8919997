"""The options and the API client that the operator commands share."""

import functools
import gc
import inspect
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from vantra.cli.errors import CommandError
from vantra.cli.output import print_json

if TYPE_CHECKING:
    from vantra.api.client import ApiClient

_PANEL = "Connection"
_GC_THRESHOLD = 200_000  # At the default, collections take half the time of parsing a large fleet.


@dataclass(frozen=True)
class Session:
    client: "ApiClient"
    is_json: bool

    def print_result(self, result: Any, print_text: Callable[[Any], object]) -> None:
        (print_json if self.is_json else print_text)(result)

    async def fetch_pages(self, path: str, limit: int, /, **query: object) -> dict[str, Any]:
        """Return the first page, extended to `limit` items (0 for all) of the same snapshot."""
        from vantra.api.schemas import MAX_PAGE_SIZE

        result: dict[str, Any] = {"items": [], "next_cursor": None}
        while True:
            page_size = min(MAX_PAGE_SIZE, limit - len(result["items"])) if limit else MAX_PAGE_SIZE
            page = await self.client.get(path, limit=page_size, cursor=result["next_cursor"], **query)
            result = {**page, "items": result["items"] + page["items"]}
            if not page["next_cursor"] or 0 < limit <= len(result["items"]):
                return result


def _create_session(
    *,
    endpoints: Annotated[
        list[str] | None,
        typer.Option(
            "--endpoint",
            envvar="VANTRA_ENDPOINTS",
            metavar="URL",
            help="A node's address. Repeat it, or separate addresses by commas.",
            rich_help_panel=_PANEL,
        ),
    ] = None,
    credential_file: Annotated[
        Path | None,
        typer.Option(
            help="File with the credential. Default: $VANTRA_CREDENTIAL, then $VANTRA_CREDENTIAL_FILE.",
            rich_help_panel=_PANEL,
        ),
    ] = None,
    ca_file: Annotated[
        Path | None,
        typer.Option(envvar="VANTRA_CA_FILE", help="The cluster's CA certificate.", rich_help_panel=_PANEL),
    ] = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> Session:
    from vantra.api.client import ApiClient

    if not endpoints:
        raise CommandError(
            "no endpoint: pass --endpoint, set VANTRA_ENDPOINTS, "
            "or source the operator.env file that `vantra init` or `vantra demo` wrote"
        )
    try:
        credential = credential_file.read_text(encoding="utf-8") if credential_file else None
        if credential == "":
            raise ValueError(f"--credential-file {credential_file} is empty")
        return Session(ApiClient(",".join(endpoints), credential, str(ca_file) if ca_file else None), is_json)
    except ValueError as error:
        raise CommandError(f"invalid connection settings: {error}") from None


def connect_command(command: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Turn `async def command(session, ...)` into a Typer command with the connection options."""
    session_parameters = inspect.signature(_create_session).parameters
    _, *own_parameters = inspect.signature(command).parameters.values()

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        import asyncio

        from vantra.api.errors import ApiError

        gc.set_threshold(_GC_THRESHOLD)
        session = _create_session(**{name: arguments.pop(name) for name in session_parameters})

        async def run_with_client() -> None:
            async with session.client:
                await command(session, **arguments)

        try:
            asyncio.run(run_with_client())
        except ApiError as error:
            raise CommandError(str(error)) from None

    parameters = [*own_parameters, *session_parameters.values()]
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command
