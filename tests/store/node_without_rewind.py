"""`retrycheck` whose Patroni follows a leader without a rewind.

It does that for a moment if the leader has not yet published its role.
"""

import sys

from retrycheck.cli.main import main
from retrycheck.service.replicated import patroni

if __name__ == "__main__":
    patroni._REBUILD_SCRIPT = "#!/bin/sh\nexit 1\n"
    sys.exit(main())
