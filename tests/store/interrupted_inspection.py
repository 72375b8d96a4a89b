"""Inspects a disk, signals four postmasters before their verification, and prints `is_intact`."""

import asyncio
import contextlib
import itertools
import os
import signal
import sys
from pathlib import Path

import psycopg

from retrycheck.service.replicated import disk
from retrycheck.service.replicated.database import DatabaseMonitor
from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.identity import build_store_url
from retrycheck.service.replicated.members import parse_members
from retrycheck.service.replicated.processes import fork_supervisor
from retrycheck.service.replicated.settings import NodeSettings


def run_inspection(path, addresses, index, signal_name):
    directory, members = NodeDirectory(Path(path)), parse_members(addresses)
    verify_data, attempt_numbers = DatabaseMonitor.verify_data, itertools.count()

    def signal_postmaster(name):
        os.kill(int(directory.pid_path.read_text().split()[0]), signal.Signals[name])

    async def verify_with_signal(monitor):
        postmaster_index, index = divmod(next(attempt_numbers), disk._VERIFICATION_ATTEMPT_COUNT)
        if postmaster_index < 4 and index == 0:
            # A server that looks for the leader makes PostgreSQL log a fatal error.
            with contextlib.suppress(psycopg.OperationalError):
                psycopg.connect(build_store_url((member,), "secret"))
            signal_postmaster(signal_name)
        is_intact = await verify_data(monitor)
        if signal_name == "SIGSTOP" and index == disk._VERIFICATION_ATTEMPT_COUNT - 1:
            signal_postmaster("SIGCONT")
        return is_intact

    DatabaseMonitor.verify_data = verify_with_signal
    member = members[int(index)]
    return asyncio.run(disk.inspect_disk(NodeSettings(members, member, member.host, directory, "")))


if __name__ == "__main__":
    if (exit_code := fork_supervisor(os.getppid())) is not None:
        sys.exit(exit_code)
    sys.stdout.write(str(run_inspection(*sys.argv[1:]).is_intact))
