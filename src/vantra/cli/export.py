"""`vantra export`."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from enum import StrEnum
from pathlib import Path
from typing import Annotated, BinaryIO

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.errors import CommandError
from vantra.cli.map import SweepOption
from vantra.files import open_atomically


class ExportFormat(StrEnum):
    CSV = "csv"
    JSONL = "jsonl"
    GRAPHML = "graphml"


async def export_map(
    session: Session,
    output: Annotated[
        Path | None,
        typer.Option("--output", "-o", dir_okay=False, help="Replaced only by a complete export."),
    ] = None,
    export_format: Annotated[
        ExportFormat | None, typer.Option("--format", help="Default: the suffix of --output, else jsonl.")
    ] = None,
    coupled_only: Annotated[
        bool, typer.Option("--coupled-only", help="Export the ranked couplings, with units and owners.")
    ] = False,
    sweep: SweepOption = None,
    findings: Annotated[
        bool, typer.Option("--findings", help="Export what investigations and screenings have reported.")
    ] = False,
) -> None:
    """Export a snapshot of the map as CSV, JSON Lines or GraphML, to a file or stdout."""
    suffix = output.suffix.lower() if output else ""
    export_format = export_format or next((x for x in ExportFormat if suffix == f".{x}"), None)
    if suffix and not (export_format or session.is_json):
        raise CommandError(
            f"--output {output} needs --format or one of the suffixes {', '.join(ExportFormat)}", 2
        )
    export_format = export_format or ExportFormat.JSONL
    if session.is_json and export_format is not ExportFormat.JSONL:
        raise CommandError(f"--json selects JSON Lines, which conflicts with the format {export_format}")
    entries = [] if sweep or findings else await session.client.get("/v1/findings")
    chunks = session.client.stream_body(
        "/v1/export", format=export_format, coupled_only=coupled_only, sweep=sweep, findings=findings or None
    )
    with _open_output(output) as file:
        async for chunk in chunks:
            file.write(chunk)
        file.flush()
    if entries:
        print(
            f"The export lacks what was found for {len(entries)} receivers beyond their verdicts, such as "
            "joint harms and unusual noise. `vantra export --findings` exports that.",
            file=sys.stderr,
        )


@contextmanager
def _open_output(path: Path | None) -> Iterator[BinaryIO]:
    if path is None or str(path) in ("-", "/dev/stdout"):
        yield sys.stdout.buffer
    elif not path.parent.is_dir():
        raise CommandError(f"the directory of --output {path} does not exist")
    elif path.exists() and not path.is_file():  # A pipe or a device must not be replaced.
        with path.open("wb") as stream:
            yield stream
    else:
        os.umask(umask := os.umask(0o077))
        with open_atomically(path.resolve()) as file:
            os.fchmod(file.fileno(), path.stat().st_mode if path.exists() else 0o666 & ~umask)
            yield file


def register_commands(app: typer.Typer) -> None:
    app.command("export", rich_help_panel="Reading the map")(connect_command(export_map))
