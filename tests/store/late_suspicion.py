"""`retrycheck` whose standbys find a stalled leader unfit only after their own stall timeout."""

import sys

from retrycheck.cli.main import main
from retrycheck.service.replicated import fitness, membership

if __name__ == "__main__":
    fitness._MAX_STALL_SECONDS = membership.FIRST_STALL_TIMEOUT_SECONDS + 5
    sys.exit(main())
