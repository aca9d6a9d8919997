"""Assembles the `vantra` command. Command modules import their heavy dependencies lazily."""

import importlib
import os
from typing import Annotated

import typer

from vantra import __version__
from vantra.cli import agent
from vantra.cli.errors import exit_on_error

_COMMAND_MODULES = (
    "demo",
    "simulate",
    "scenario",
    "load",
    "plan",
    "cluster",
    "nodes",
    "credentials",
    "fleet",
    "sweeps",
    "costs",
    "schedule",
    "map",
    "export",
    "diagnoses",
    "investigations",
    "safety",
)
# The matrices are small and the parallelism comes from processes, so BLAS threads only contend.
_BLAS_THREAD_VARIABLES = ("OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"vantra {__version__}")
        raise typer.Exit


def _parse_global_options(
    version: Annotated[
        bool, typer.Option("--version", help="Print the version and exit.", callback=_print_version)
    ] = False,
) -> None:
    """Find which autotuners on shared infrastructure degrade each other."""


def _run_agent_command(context: typer.Context) -> None:
    """Join a loop to the fleet."""
    agent.run_command(["agent", *context.args])


def create_app() -> typer.Typer:
    app = typer.Typer(
        name="vantra", no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )
    app.callback()(_parse_global_options)
    for name in _COMMAND_MODULES:
        importlib.import_module(f"vantra.cli.{name}").register_commands(app)
    passthrough = {"allow_extra_args": True, "ignore_unknown_options": True}
    app.command("agent", context_settings=passthrough, add_help_option=False)(_run_agent_command)
    return app


def main() -> None:
    for variable in _BLAS_THREAD_VARIABLES:
        os.environ.setdefault(variable, "1")
    with exit_on_error():
        create_app()(prog_name="vantra")
