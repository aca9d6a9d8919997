"""Progress output and error handling that `vantra demo` and `vantra load` share."""

import asyncio
import math
import signal
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import Any

import uvloop
from rich.console import Console
from rich.progress import BarColumn, Progress, TimeElapsedColumn

from vantra.api.errors import ApiError
from vantra.cli.errors import CommandError
from vantra.cluster.errors import ClusterError
from vantra.simulation.live.load import LoadError
from vantra.simulation.live.sweep import LiveProgress

LOG_INTERVAL_SECONDS = 10.0
MAX_DELAYED_FRACTION = 0.05

_console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)


def print_status(text: str) -> None:
    _console.print(text)


def run_until_signal(coroutine: Coroutine[Any, Any, None]) -> None:
    """Run `coroutine` until it returns, or cancel it on SIGINT, SIGTERM or SIGHUP."""

    async def run_with_handlers() -> None:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(signal_number) is not signal.SIG_IGN:
                asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        await asyncio.wait([task])
        if not task.cancelled():
            task.result()

    with convert_live_errors():
        uvloop.run(run_with_handlers())


@contextmanager
def convert_live_errors() -> Iterator[None]:
    """Raise an expected failure of a run, also one in an `ExceptionGroup`, as a `CommandError`."""
    try:
        yield
    except Exception as error:
        cause = error
        while isinstance(cause, ExceptionGroup):
            cause = cause.exceptions[0]
        if isinstance(cause, ApiError | ClusterError | LoadError | OSError):
            raise CommandError(str(cause)) from None
        raise


def describe_overload(progress: LiveProgress, speed: float) -> str | None:
    if progress.delayed_fraction <= MAX_DELAYED_FRACTION:
        return None
    return (
        f"{progress.delayed_fraction:.0%} of the experiments were voided because they ran late; a voided "
        f"experiment yields no verdict. Unless injected faults explain this, the machine is too slow for "
        f"--speed {speed:g}: try --speed {speed / 2:g}."
    )


def format_progress(progress: LiveProgress) -> str:
    counts = progress.sweep.progress
    return (
        f"{progress.plant_hours:.1f} plant hours: "
        f"{counts.coupled_count + counts.uncoupled_count:,} of {counts.pair_count:,} pairs decided, "
        f"{counts.coupled_count:,} coupled, {progress.held_count:,} loops held, "
        f"{sum(counts.voids.values()):,} of {counts.experiment_count:,} experiments voided"
    )


@contextmanager
def open_progress_display(speed: float) -> Iterator[Callable[[LiveProgress], None]]:
    """Show a progress bar on a terminal, and a line every `LOG_INTERVAL_SECONDS` elsewhere."""
    logged_at, has_warned = -math.inf, False
    columns = (BarColumn(12), TimeElapsedColumn(), "{task.description}")
    with Progress(*columns, console=_console, disable=not _console.is_terminal) as display:
        task_id = display.add_task("Planning the first round", total=None)

        def show_progress(progress: LiveProgress) -> None:
            nonlocal logged_at, has_warned
            counts, text = progress.sweep.progress, format_progress(progress)
            decided_count = counts.pair_count - counts.open_count
            display.update(
                task_id, total=counts.pair_count or None, completed=decided_count, description=text
            )
            is_due = time.monotonic() - logged_at >= LOG_INTERVAL_SECONDS or progress.sweep.state.is_finished
            if is_due and not _console.is_terminal:
                logged_at = time.monotonic()
                print_status(text)
            if not has_warned and (warning := describe_overload(progress, speed)):
                has_warned = True
                print_status(f"warning: {warning}")

        yield show_progress
