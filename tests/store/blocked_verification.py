"""`retrycheck` that cannot verify the table `large` while the file `blocked` exists."""

import sys
import time
from pathlib import Path

from retrycheck.cli.main import main
from retrycheck.service.replicated import integrity

verify_file = integrity._verify_file


def wait_and_verify_file(connection, name):
    while name.startswith("public.large") and marker.exists():
        time.sleep(0.1)
    verify_file(connection, name)


if __name__ == "__main__":
    marker = Path(sys.argv.pop(1))
    integrity._verify_file = wait_and_verify_file
    sys.exit(main())
