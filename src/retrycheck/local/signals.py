"""Lets a coroutine release its processes and directories before a signal or a stall ends it."""

import asyncio
import contextlib
import math
import signal
import threading
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

_Result = TypeVar("_Result")
_TERMINATING_SIGNALS = (signal.SIGTERM, signal.SIGHUP)
_TICK_SECONDS = 1.0
_SIGNALLED_STALL_SECONDS = 1.0


class StallInterrupt(KeyboardInterrupt):
    """It can arise at any statement, so no memo of the process may be used afterwards.

    asyncio lets only such an exception leave the event loop from any task.
    """


def run_until_signal(
    work: Awaitable[_Result], get_stall_limit: Callable[[], float] = lambda: math.inf
) -> _Result:
    """Like `asyncio.run`, but SIGTERM and SIGHUP cancel `work` before they take effect.

    Raise `StallInterrupt` once one step has used more CPU seconds than `get_stall_limit()`.
    A signal that the caller ignores or handles is left alone, and so is each signal in a thread.
    """
    received: list[int] = []
    # `asyncio.run` would format its result with `repr`, which takes 0.1 s for a large report.
    results: list[_Result] = []
    stalled_seconds = 0.0

    def reset_stall() -> None:
        nonlocal stalled_seconds
        stalled_seconds = 0.0

    async def await_work() -> None:
        task, loop = asyncio.ensure_future(work), asyncio.get_running_loop()

        def cancel_once(number: int, _: object) -> None:
            if not received:
                loop.call_soon_threadsafe(task.cancel)
            received.append(number)

        def interrupt_stall(*_: object) -> None:
            nonlocal stalled_seconds
            if stalled_seconds >= (_SIGNALLED_STALL_SECONDS if received else get_stall_limit()):
                reset_stall()
                raise StallInterrupt
            stalled_seconds += _TICK_SECONDS
            loop.call_soon_threadsafe(reset_stall)

        with contextlib.ExitStack() as handlers:
            for number in _TERMINATING_SIGNALS:
                handlers.enter_context(_handle_signal(number, cancel_once))
            if handlers.enter_context(_handle_signal(signal.SIGVTALRM, interrupt_stall)):
                signal.setitimer(signal.ITIMER_VIRTUAL, _TICK_SECONDS, _TICK_SECONDS)
                handlers.callback(signal.setitimer, signal.ITIMER_VIRTUAL, 0)
            results.append(await task)

    try:
        asyncio.run(await_work())
    finally:
        if received:
            signal.raise_signal(received[0])
    return results[0]


@contextlib.contextmanager
def _handle_signal(number: int, handler: Callable[[int, object], None]) -> Iterator[bool]:
    """Yield whether the signal had its default action, which `handler` then replaces."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    if not is_main_thread or signal.getsignal(number) != signal.SIG_DFL:
        yield False
        return
    signal.signal(number, handler)
    try:
        yield True
    finally:
        signal.signal(number, signal.SIG_DFL)
