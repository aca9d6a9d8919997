"""Closes every agent of the process before a signal that the application does not handle ends it."""

import concurrent.futures
import contextlib
import ctypes
import os
import select
import signal
import threading
import time
from collections.abc import Callable, Iterator

# The signals that another process or a resource limit sends, and whose default action ends the process.
TERMINATING_SIGNALS = (
    signal.SIGHUP,
    signal.SIGINT,
    signal.SIGQUIT,
    signal.SIGTERM,
    signal.SIGUSR1,
    signal.SIGUSR2,
    signal.SIGALRM,
    signal.SIGPIPE,
    signal.SIGXCPU,
)
# Interrupts a system call of the main thread. It is ignored if the application resets its handler.
WAKEUP_SIGNAL = signal.SIGURG
# A signal that arrives just before a system call does not interrupt it.
WAKEUP_RETRY_SECONDS = 0.5

# Starts to close an agent, from any thread. Returns the result and the seconds for which to await it.
StartClose = Callable[[], tuple[concurrent.futures.Future[None], float]]

_close_functions: list[StartClose] = []
_shutdown_threads: list[threading.Thread] = []
os.register_at_fork(after_in_child=_close_functions.clear)
os.register_at_fork(after_in_child=_shutdown_threads.clear)

# Unlike the `signal` module, these see a handler that C code has installed, and work in any thread.
_get_handler = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_int)(("PyOS_getsig", ctypes.pythonapi))
_set_handler = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_int, ctypes.c_size_t)(
    ("PyOS_setsig", ctypes.pythonapi)
)


class _SignalListener:
    """Python runs handlers in the main thread, but does not wake it if another thread receives the signal.

    An application that sets its own wakeup descriptor, as asyncio does, wakes the main thread through that.
    The listener only wakes it: a byte in the pipe shows neither which handler nor which process it is for.
    """

    def __init__(self) -> None:
        self._descriptors: tuple[int, int] | None = None
        self._needs_wakeup = False
        os.register_at_fork(after_in_child=self._close_inherited_pipe)

    def start_listening(self) -> None:
        if _get_handler(WAKEUP_SIGNAL) == signal.SIG_DFL:
            signal.signal(WAKEUP_SIGNAL, self._record_wakeup)
        if self._descriptors is None:
            self._descriptors = os.pipe()
            os.set_blocking(self._descriptors[1], False)
            arguments = (self._descriptors[0], threading.get_ident())
            threading.Thread(
                target=self._read_signals, args=arguments, name="vantra-signals", daemon=True
            ).start()
        if (previous := signal.set_wakeup_fd(self._descriptors[1])) != -1:
            signal.set_wakeup_fd(previous)

    def _read_signals(self, descriptor: int, main_thread_id: int) -> None:
        while data := os.read(descriptor, select.PIPE_BUF):
            # `default_int_handler` closes an agent too, by the `KeyboardInterrupt` that it raises.
            handlers = (_handle_signal, signal.default_int_handler)
            self._needs_wakeup = any(signal.getsignal(number) in handlers for number in data)
            while self._needs_wakeup and signal.getsignal(WAKEUP_SIGNAL) == self._record_wakeup:
                signal.pthread_kill(main_thread_id, WAKEUP_SIGNAL)
                time.sleep(WAKEUP_RETRY_SECONDS)

    def _record_wakeup(self, _signal_number: int, _frame: object) -> None:
        self._needs_wakeup = False

    def _close_inherited_pipe(self) -> None:
        if self._descriptors:
            if (previous := signal.set_wakeup_fd(-1)) != self._descriptors[1]:
                with contextlib.suppress(OSError, ValueError):
                    signal.set_wakeup_fd(previous)
            for descriptor in self._descriptors:
                os.close(descriptor)
            self._descriptors = None


class _ForkMask(threading.local):
    """Python discards a signal that a forked child receives before it runs, unless the signal is blocked."""

    _signal_numbers: frozenset[int] = frozenset()

    def block_signals(self) -> None:
        handled = frozenset(x for x in TERMINATING_SIGNALS if signal.getsignal(x) is _handle_signal)
        self._signal_numbers = handled - signal.pthread_sigmask(signal.SIG_BLOCK, ())
        signal.pthread_sigmask(signal.SIG_BLOCK, self._signal_numbers)

    def unblock_signals(self) -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, self._signal_numbers)


_signal_listener = _SignalListener()
_fork_mask = _ForkMask()
# Registered last, so that a child has dropped its parent's agents and pipe when it receives a signal.
os.register_at_fork(
    before=_fork_mask.block_signals,
    after_in_parent=_fork_mask.unblock_signals,
    after_in_child=_fork_mask.unblock_signals,
)


def install_signal_handlers() -> None:
    """Handle each terminating signal that has its default action. Only the main thread can."""
    if threading.current_thread() is threading.main_thread():
        for signal_number in TERMINATING_SIGNALS:
            if _get_handler(signal_number) == signal.SIG_DFL:
                signal.signal(signal_number, _handle_signal)
        _signal_listener.start_listening()


def register_agent(start_close: StartClose) -> None:
    install_signal_handlers()
    _close_functions.append(start_close)


def unregister_agent(start_close: StartClose) -> None:
    if start_close in _close_functions:
        _close_functions.remove(start_close)


class _InterruptDeferral:
    """A `KeyboardInterrupt` would stop the event loop in which agents are ending their pushes."""

    def __init__(self) -> None:
        self._user_count = 0
        self._is_interrupted = False

    @contextlib.contextmanager
    def defer_interrupt(self) -> Iterator[None]:
        """Raise the `KeyboardInterrupt` of Python's default handler only when the last such context ends."""
        if threading.current_thread() is not threading.main_thread():
            yield
            return
        if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
            signal.signal(signal.SIGINT, self._record_interrupt)
        self._user_count += 1
        try:
            yield
        finally:
            self._user_count -= 1
            if not self._user_count and signal.getsignal(signal.SIGINT) == self._record_interrupt:
                signal.signal(signal.SIGINT, signal.default_int_handler)
                was_interrupted, self._is_interrupted = self._is_interrupted, False
                if was_interrupted:
                    raise KeyboardInterrupt

    def _record_interrupt(self, _signal_number: int, _frame: object) -> None:
        self._is_interrupted = True


defer_interrupt = _InterruptDeferral().defer_interrupt


def _handle_signal(signal_number: int, _frame: object) -> None:
    if _shutdown_threads:
        return  # A closing terminal sends SIGHUP twice, and systemd can send it right after SIGTERM.
    if not _close_functions:
        _raise_with_default_action(signal_number)
    # The interrupted main thread may hold a lock that `apply` needs, or run the agent, so it must continue.
    thread = threading.Thread(
        target=_close_agents, args=(signal_number,), name="vantra-shutdown", daemon=False
    )
    _shutdown_threads.append(thread)
    if _shutdown_threads[0] is thread:  # The handler of a second signal may have interrupted this one.
        thread.start()


def _close_agents(signal_number: int) -> None:
    try:
        started_at = time.monotonic()
        for future, timeout in [start_close() for start_close in list(_close_functions)]:
            concurrent.futures.wait([future], started_at + timeout - time.monotonic())
    finally:
        _raise_with_default_action(signal_number)


def _raise_with_default_action(signal_number: int) -> None:
    _set_handler(signal_number, signal.SIG_DFL)
    signal.raise_signal(signal_number)
    os._exit(128 + signal_number)  # The kernel discards the signal if this is a container's first process.
