"""Assembles the `vantra` command. Command modules import their heavy dependencies lazily."""

import importlib
import importlib.metadata
import os
import sys
from typing import Annotated

import typer

from vantra.cli.errors import CommandError
from vantra.documents.errors import DocumentError

_COMMAND_MODULES = (
    "demo",
    "simulate",
    "scenario",
    "load",
    "plan",
    "cluster",
    "credentials",
    "fleet",
    "sweeps",
    "schedule",
    "map",
    "export",
    "safety",
    "agent",
)
# The matrices are small and the parallelism comes from processes, so BLAS threads only contend.
_BLAS_THREAD_VARIABLES = ("OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"vantra {importlib.metadata.version('vantra')}")
        raise typer.Exit


def _parse_global_options(
    version: Annotated[
        bool, typer.Option("--version", help="Print the version and exit.", callback=_print_version)
    ] = False,
) -> None:
    """Find which autotuners on shared infrastructure degrade each other."""


def create_app() -> typer.Typer:
    app = typer.Typer(
        name="vantra", no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )
    app.callback()(_parse_global_options)
    for name in _COMMAND_MODULES:
        importlib.import_module(f"vantra.cli.{name}").register_commands(app)
    return app


def main() -> None:
    for variable in _BLAS_THREAD_VARIABLES:
        os.environ.setdefault(variable, "1")
    try:
        create_app()(prog_name="vantra")
    except (CommandError, DocumentError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(error.exit_code if isinstance(error, CommandError) else 1)
