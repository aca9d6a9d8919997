"""`vantra agent`: the sidecar, the wiring check and the watchdog.

It uses argparse, because typer and its dependencies would more than double the wheel `vantra_agent`.
"""

import argparse
import importlib
import json
import logging
import signal
import sys
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Any

from vantra import __version__
from vantra.cli.errors import CommandError, exit_on_error

if TYPE_CHECKING:
    from vantra.agent.async_agent import AsyncAgent
    from vantra.agent.sidecar.server import Sidecar

_TARGET_HELP = (
    "A sidecar's configuration file, or MODULE:NAME of an agent that is not started "
    "or of a function that returns one."
)


def main() -> None:
    with exit_on_error():
        run_command(sys.argv[1:])


def run_command(arguments: list[str]) -> None:
    match arguments:
        case ["agent", file, *options] if not file.startswith("-") and Path(file).suffix:
            arguments = ["agent", "run", file, *options]
        case [] | ["agent"]:
            arguments = [*arguments, "--help"]
    keywords = vars(_create_parser().parse_args(arguments))
    keywords.pop("function")(**keywords)


def _create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("vantra", epilog="The other commands need the full package `vantra`.")
    parser.add_argument("--version", action="version", version=f"vantra {__version__}")
    summary = "Join a loop to the fleet. `vantra agent FILE` runs the sidecar that FILE configures."
    group = parser.add_subparsers(required=True).add_parser("agent", help=summary, description=summary)
    commands = group.add_subparsers(required=True)

    def add_command(name: str, function: Callable[..., None]) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=function.__doc__, description=function.__doc__)
        command.set_defaults(function=function)
        return command

    add_command("run", run_sidecar).add_argument("file", type=Path, help="The configuration, YAML or JSON.")
    check = add_command("check", check_agent)
    check.add_argument("target", help=_TARGET_HELP)
    check.add_argument("--json", dest="as_json", action="store_true", help="Print JSON.")
    add_command("watchdog", run_watchdog).add_argument("target", help=_TARGET_HELP)
    return parser


def run_sidecar(file: Path) -> None:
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


def check_agent(target: str, as_json: bool) -> None:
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
        sys.exit(1)


def run_watchdog(target: str) -> None:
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
