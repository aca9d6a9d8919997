"""`vantra agent`: the sidecar, the wiring check and the watchdog."""

import importlib
import json
import logging
import signal
import sys
from collections.abc import Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer.core import TyperGroup

from vantra.cli.errors import CommandError

if TYPE_CHECKING:
    from vantra.agent.async_agent import AsyncAgent
    from vantra.agent.sidecar.server import Sidecar

Target = Annotated[
    str,
    typer.Argument(
        help="A sidecar's configuration file, or MODULE:NAME of an agent that is not started "
        "or of a function that returns one."
    ),
]


class _AgentGroup(TyperGroup):
    """Reads `vantra agent FILE` as `vantra agent run FILE`."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        if args and not args[0].startswith("-") and Path(args[0]).suffix:
            args = ["run", *args]
        return super().parse_args(ctx, args)


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(
        cls=_AgentGroup,
        no_args_is_help=True,
        help="Join a loop to the fleet. `vantra agent FILE` runs the sidecar that FILE configures.",
    )
    group.command("run")(run_sidecar)
    group.command("check")(check_agent)
    group.command("watchdog")(run_watchdog)
    app.add_typer(group, name="agent")


def run_sidecar(
    file: Annotated[Path, typer.Argument(help="The sidecar's configuration, YAML or JSON.")],
) -> None:
    """Run an agent with a local HTTP API, for a tuner in any language."""
    import asyncio

    sidecar = _load_sidecar(file)

    async def serve_api() -> None:
        async with sidecar.serve_api() as url:
            print(
                f"Serving loop {sidecar.agent.loop_id} at {url} with the key in {sidecar.api_key_path}",
                flush=True,
            )
            await asyncio.Event().wait()

    _run_until_signal(serve_api())


def check_agent(
    target: Target, as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False
) -> None:
    """Test a loop's wiring without moving anything. Exit with status 1 if a check fails."""
    import asyncio

    results = asyncio.run(_load_agent(target).check_wiring())
    if as_json:
        print(json.dumps([result._asdict() for result in results], indent=2))
    else:
        width = max(len(result.subject) for result in results)
        for result in results:
            print(f"{result.status:<8} {result.subject:<{width}}  {result.detail}")
    if any(result.status == "error" for result in results):
        raise typer.Exit(1)


def run_watchdog(target: Target) -> None:
    """Return a loop to neutral if its agent dies or stops during a push."""
    try:
        watchdog = _load_agent(target).create_watchdog()
    except ValueError as error:
        raise CommandError(str(error)) from error
    _run_until_signal(watchdog.run())


def _load_sidecar(path: Path) -> "Sidecar":
    from vantra.agent.sidecar.server import Sidecar

    try:
        return Sidecar(path)
    except ValueError as error:
        raise CommandError(str(error)) from error


def _load_agent(target: str) -> "AsyncAgent":
    from vantra import Agent, AsyncAgent

    module_name, separator, name = target.partition(":")
    if target.endswith(".py"):
        raise CommandError(
            f"target is {target!r}: must be MODULE:NAME, such as {Path(target).stem}:create_agent", 2
        )
    if not separator or Path(target).is_file():
        return _load_sidecar(Path(target)).agent
    sys.path.insert(0, str(Path.cwd()))
    try:
        agent = getattr(importlib.import_module(module_name), name)
        agent = agent() if callable(agent) else agent
    except (ImportError, AttributeError, TypeError, ValueError) as error:
        raise CommandError(f"cannot load target {target!r}: {error}") from error
    if isinstance(agent, Agent):
        return agent.async_agent
    if not isinstance(agent, AsyncAgent):
        raise CommandError(f"target {target!r} must yield a vantra.Agent or AsyncAgent, got {agent!r}")
    return agent


def _run_until_signal(coroutine: Coroutine[Any, Any, None]) -> None:
    import asyncio
    import contextlib

    from vantra import AgentRunningError

    async def run_task() -> None:
        task = asyncio.create_task(coroutine)

        def cancel_task() -> None:
            if not task.cancelling():  # A second cancellation would interrupt the return to neutral.
                task.cancel()

        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(signal_number) != signal.SIG_IGN:
                asyncio.get_running_loop().add_signal_handler(signal_number, cancel_task)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    try:
        asyncio.run(run_task())
    except (AgentRunningError, ValueError) as error:
        raise CommandError(str(error)) from error
