"""Measures where the time of one run goes."""

import contextlib
import time
from collections import defaultdict
from collections.abc import Iterator


class PhaseTimer:
    """Attributes each moment to one phase, the innermost, or else to `default_phase`.

    `cpu_seconds` is the CPU time of the whole process, so it includes that of concurrent runs. One
    task at a time may use the timer.
    """

    def __init__(self, default_phase: str = "other") -> None:
        self.seconds = defaultdict[str, float](float)
        self.cpu_seconds = defaultdict[str, float](float)
        self._phase = default_phase
        self._time, self._cpu_time = time.monotonic(), time.process_time()

    def start_phase(self, phase: str) -> None:
        now, cpu_time = time.monotonic(), time.process_time()
        self.seconds[self._phase] += now - self._time
        self.cpu_seconds[self._phase] += cpu_time - self._cpu_time
        self._phase, self._time, self._cpu_time = phase, now, cpu_time

    @contextlib.contextmanager
    def measure_phase(self, phase: str) -> Iterator[None]:
        outer_phase = self._phase
        self.start_phase(phase)
        try:
            yield
        finally:
            self.start_phase(outer_phase)
