"""`retrycheck` whose first four replays of WAL get the fault that the first argument names."""

import contextlib
import sys

import psutil

from retrycheck.cli.main import main
from retrycheck.service.replicated import disk

FAULT_COUNT = 4
# An inspection samples its replay once in 21 polls.
STALLED_SAMPLE_COUNT, PAUSED_POLL_COUNT = 10, 250

fault = sys.argv.pop(1)
signalled_pids = set()


class InterruptedMonitor(disk.DatabaseMonitor):
    """Hides the end of the replay until the fault is over, as a long replay would."""

    replay, poll_count = None, 0

    async def read_state(self):
        if self.replay is not None:
            self.poll_count += 1
            if fault != "pause replay" or self.poll_count < PAUSED_POLL_COUNT:
                return None
            self.replay.resume()
        state = await super().read_state()
        if state is None or len(signalled_pids) >= (1 if "pause" in fault else FAULT_COUNT):
            return state
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if "postgres: startup" in " ".join(process.cmdline()):
                    self.inject_fault(process)
        return None

    async def verify_data(self):
        is_hidden = self.replay is not None and self.poll_count < PAUSED_POLL_COUNT
        return None if is_hidden else await super().verify_data()

    def inject_fault(self, replay):
        self.replay = replay
        signalled_pids.add(replay.pid)
        if fault == "pause replay":
            replay.suspend()
        else:
            (replay if fault == "kill replay" else replay.parent()).kill()


if __name__ == "__main__":
    disk.DatabaseMonitor = InterruptedMonitor
    if fault == "pause replay":
        # The limit on a stall then ends within the pause.
        disk._STALLED_SAMPLE_COUNT = STALLED_SAMPLE_COUNT
    sys.exit(main())
