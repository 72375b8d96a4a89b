"""`retrycheck` whose first four replays of WAL get the fault that the first argument names."""

import asyncio
import contextlib
import sys

import psutil

from retrycheck.cli.main import main
from retrycheck.service.replicated import disk

FAULT_COUNT = 4
PAUSE_SECONDS = 15

fault = sys.argv.pop(1)
signalled_pids = set()


class InterruptedMonitor(disk.DatabaseMonitor):
    """Hides the end of the replay until the fault is over, as a long replay would."""

    is_interrupted = False

    async def read_state(self):
        if self.is_interrupted:
            return None
        state = await super().read_state()
        if state is None or len(signalled_pids) >= (1 if "pause" in fault else FAULT_COUNT):
            return state
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if "postgres: startup" in " ".join(process.cmdline()):
                    self.inject_fault(process)
        return None

    def inject_fault(self, replay):
        def resume_replay():
            self.is_interrupted = False
            replay.resume()

        self.is_interrupted = True
        signalled_pids.add(replay.pid)
        if fault == "pause replay":
            replay.suspend()
            asyncio.get_running_loop().call_later(PAUSE_SECONDS, resume_replay)
        else:
            (replay if fault == "kill replay" else replay.parent()).kill()


if __name__ == "__main__":
    disk.DatabaseMonitor = InterruptedMonitor
    if fault == "pause replay":
        # The limit on a stall then ends within the pause.
        disk._STALLED_SAMPLE_COUNT = 8
    sys.exit(main())
