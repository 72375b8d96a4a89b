"""`retrycheck` whose first candidate stalls once it may be promoted, and creates a marker file."""

import asyncio
import sys

from retrycheck.cli.main import main
from retrycheck.service.replicated.membership import Membership

authorize_promotion = Membership.authorize_promotion


async def authorize_and_stall(self):
    is_allowed = await authorize_promotion(self)
    path = self._settings.directory.path.parent
    if is_allowed and not self._status.is_bootstrapping and not any(path.glob("candidate.*")):
        (path / f"candidate.{self._settings.member.index}").touch()
        await asyncio.Event().wait()
    return is_allowed


if __name__ == "__main__":
    Membership.authorize_promotion = authorize_and_stall
    sys.exit(main())
