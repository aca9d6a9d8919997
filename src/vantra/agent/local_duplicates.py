"""Lets an agent notice a process of its loop, on the same machine, that runs trials without a session.

That process binds an abstract UNIX socket, which needs no shared directory and ends with the process.
"""

import contextlib
import hashlib
import os
import socket
import weakref

_sockets: "weakref.WeakSet[socket.socket]" = weakref.WeakSet()


def _close_inherited_sockets() -> None:
    for inherited_socket in _sockets:
        inherited_socket.close()


os.register_at_fork(after_in_child=_close_inherited_sockets)


class OfflineFlag:
    """An `OSError` leaves the flag unset, as on a system without abstract sockets."""

    def __init__(self, loop_id: str, cluster_key: bytes) -> None:
        """`cluster_key` tells the loop from one with the same id in another cluster."""
        digest = hashlib.sha256(f"{loop_id!r}".encode() + cluster_key).hexdigest()
        self._address = f"\0vantra-{digest}"
        self._socket: socket.socket | None = None

    def set_flag(self, is_set: bool) -> None:
        if self._socket and not is_set:
            self._socket.close()
            self._socket = None
        elif is_set and not self._socket:
            with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
                new_socket = cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
                new_socket.bind(self._address)
                cleanup.pop_all()
                self._socket = new_socket
                _sockets.add(new_socket)

    def is_set_elsewhere(self) -> bool:
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            probe.connect(self._address)
            return self._socket is None
        return False
