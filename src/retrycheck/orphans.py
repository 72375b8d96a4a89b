"""Has the kernel end a child process with its owner, whatever code the child runs."""

import ctypes
import fcntl
import os
import signal
import socket
import sys

_PR_SET_PDEATHSIG = 1


def set_process_option(option: int, value: int) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(option, ctypes.c_ulong(value), 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), f"prctl({option}, {value}) failed")


def set_parent_death_signal(signal_number: int = signal.SIGKILL) -> None:
    if sys.platform == "linux":
        set_process_option(_PR_SET_PDEATHSIG, signal_number)


def set_peer_death_signal(lifetime_socket: socket.socket) -> None:
    """Get SIGKILL when the other end closes, which must never send. It need not be the parent's."""
    if sys.platform == "linux":
        fcntl.fcntl(lifetime_socket, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(lifetime_socket, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(lifetime_socket, fcntl.F_SETFL, os.O_ASYNC)
