"""The sidecar's writes to its plant, by HTTP or by a command."""

import asyncio
import contextlib
import os
import signal
import sys
from collections.abc import AsyncIterator
from http import HTTPStatus
from pathlib import Path

import msgspec
from yarl import URL

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.agent.sidecar import command_guard
from vantra.agent.sidecar.configuration import HttpTarget, Target
from vantra.agent.sidecar.http_client import NotConnectedError, PlantError, StatusError, send_request
from vantra.agent.sidecar.placeholders import fill_placeholders

# By command: the process groups of runs that have failed. One that uses `sudo` cannot be killed.
_failed_groups: dict[tuple[str, ...], list[int]] = {}
# How long a timeout waits for the killed command to exit.
KILL_TIMEOUT_SECONDS = 1.0


def validate_values(target: Target, values: dict[str, float]) -> None:
    """Raises `WriteRejectedError` if `target` has a placeholder that `values` does not fill."""
    for template in (target.http.url, target.http.body or "") if target.http else target.command:
        fill_placeholders(template, values)


async def apply_actuation(target: Target, working_directory: Path, actuation: Actuation) -> None:
    """Raises `WriteRejectedError` if the write certainly failed, else `PlantError`."""
    fields = {
        "Token": actuation.token,
        "Deadline-Seconds": actuation.deadline_seconds,
        "Revoked-Token": actuation.revoked_token,
    }
    headers = {f"Vantra-{name}": str(value) for name, value in fields.items() if value is not None}
    # A parser of integers rejects 8.0, and a parser of floats accepts 8.
    values = {name: int(value) if value % 1 == 0 else value for name, value in actuation.items()}
    try:
        async with asyncio.timeout(target.timeout_seconds):
            if target.http:
                await _apply_by_http(target.http, values, headers)
            else:
                await _apply_by_command(target, working_directory, values, headers)
    except TimeoutError as error:
        raise PlantError(f"no result within timeout_seconds={target.timeout_seconds:g}") from error


async def _apply_by_http(target: HttpTarget, values: dict[str, float], headers: dict[str, str]) -> None:
    body = (
        msgspec.json.encode(values)
        if target.body is None
        else fill_placeholders(target.body, values).encode()
    )
    try:
        await send_request(target, target.method, URL(fill_placeholders(target.url, values)), headers, body)
    except NotConnectedError as error:
        raise WriteRejectedError(str(error)) from error
    except StatusError as error:
        if error.status // 100 == 4 and error.status != HTTPStatus.REQUEST_TIMEOUT:
            raise WriteRejectedError(str(error)) from error
        raise


@contextlib.asynccontextmanager
async def _start_guard(timeout_seconds: float) -> AsyncIterator[asyncio.subprocess.Process]:
    command = (sys.executable, "-I", "-S", command_guard.__file__, str(timeout_seconds))
    try:
        guard = await asyncio.create_subprocess_exec(*command, stdin=asyncio.subprocess.PIPE, process_group=0)
    except OSError as error:
        raise WriteRejectedError(
            f"cannot start the process that enforces timeout_seconds: {error}"
        ) from error
    try:
        yield guard
    finally:
        if guard.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(guard.pid, signal.SIGKILL)  # `Process.kill` would reap it before asyncio does.
        await guard.wait()


async def _apply_by_command(
    target: Target, working_directory: Path, values: dict[str, float], headers: dict[str, str]
) -> None:
    command = target.command
    arguments = [fill_placeholders(argument, values) for argument in command]
    environment = {name: value for name, value in os.environ.items() if not name.startswith("VANTRA_")}
    environment |= {name.upper().replace("-", "_"): value for name, value in headers.items()}
    group_ids = _failed_groups.setdefault(tuple(command), [])
    group_ids[:] = filter(command_guard.is_privileged_group, group_ids)
    is_earlier_run_active = bool(group_ids)
    async with _start_guard(target.timeout_seconds) as guard:
        try:
            process = await asyncio.create_subprocess_exec(
                *arguments,
                stdin=asyncio.subprocess.PIPE,
                cwd=working_directory,
                env=environment,
                process_group=guard.pid,
            )
        except OSError as error:
            raise WriteRejectedError(f"cannot start command {command[0]!r}: {error}") from error
        except asyncio.CancelledError:
            command_guard.kill_process_groups(guard.pid)
            raise
        assert guard.stdin is not None
        guard.stdin.write(f"{process.pid}\n".encode())
        try:
            await process.communicate(msgspec.json.encode(values) + b"\n")
        except asyncio.CancelledError:
            command_guard.kill_process_groups(process.pid, guard.pid)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), KILL_TIMEOUT_SECONDS)
            raise
        finally:
            if process.returncode != 0:
                group_ids += process.pid, guard.pid
    if process.returncode:
        error_type = WriteRejectedError if process.returncode == os.EX_DATAERR else PlantError
        raise error_type(f"command {command[0]!r} exited with status {process.returncode}")
    if is_earlier_run_active:  # It may replace these values, which therefore prove nothing.
        raise PlantError(f"an earlier run of command {command[0]!r} cannot be killed and is still running")
