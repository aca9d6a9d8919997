"""The start of a `multiprocessing` child that works for a coordinator."""

import multiprocessing
import os
import signal
import sys
import threading
from types import ModuleType


def hide_main_module() -> None:
    """Keep spawned children from importing the main module, which for a worker takes 1 s and 110 MB."""
    sys.modules["__main__"] = ModuleType("__main__")


def bind_to_parent() -> None:
    """Make this child exit when its parent does, also if that is killed, and not on an interrupt."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_after_parent, daemon=True).start()


def _exit_after_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(0)
