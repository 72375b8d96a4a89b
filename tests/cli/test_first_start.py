import os
import pty
import signal
import subprocess

from tests.support.cluster import COMMAND
from tests.support.models import REPOSITORY_ROOT


def test_compilation_is_announced_on_a_terminal_and_can_be_interrupted(tmp_path):
    controller, terminal = pty.openpty()
    process = subprocess.Popen(
        [*COMMAND, "check", REPOSITORY_ROOT / "examples" / "double_charge.yaml", "--jobs=1"],
        env=os.environ | {"XDG_CACHE_HOME": str(tmp_path)},
        stderr=terminal,
        # A test run in the background would otherwise pass on an ignored SIGINT.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    os.close(terminal)
    with open(controller, "rb") as reader, process:
        line = reader.readline()
        process.send_signal(signal.SIGINT)
    # After a second, a progress line precedes the message, which overwrites it.
    assert line.rstrip().rpartition(b"\r")[2].startswith(b"Compiling the search kernel.")
    assert process.returncode == 130
