"""The cores that this process can really use, under its affinity and its container's quota."""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_MEMBERSHIP_PATH = Path("/proc/self/cgroup")
_CGROUP_ROOT = Path("/sys/fs/cgroup")


class CpuQuota(NamedTuple):
    """The processes below the cgroup with `inode` share the time of `core_count` cores."""

    core_count: int
    inode: int


def list_allowed_cores() -> list[int]:
    if hasattr(os, "sched_getaffinity"):
        return sorted(os.sched_getaffinity(0))
    return list(range(os.cpu_count() or 1))


def find_cpu_quota() -> CpuQuota | None:
    """Return the lowest quota of this process's cgroup and its ancestors, rounded up."""
    quotas = []
    for directory, names in _iter_cgroups():
        # Without a quota, the first value is `max` or -1.
        with contextlib.suppress(OSError, ValueError):
            quota, period = map(int, " ".join((directory / n).read_text() for n in names).split())
            if quota > 0:
                quotas.append(CpuQuota(math.ceil(quota / period), directory.stat().st_ino))
    return min(quotas, default=None)


def _iter_cgroups() -> Iterator[tuple[Path, tuple[str, ...]]]:
    """Yield each directory with the files of its quota and period, in version 2 or 1."""
    lines = _MEMBERSHIP_PATH.read_text().splitlines() if _MEMBERSHIP_PATH.exists() else []
    for _, controllers, name in (line.split(":", 2) for line in lines):
        path = Path(name.lstrip("/"))
        for ancestor in (path, *path.parents):
            if not controllers:
                yield _CGROUP_ROOT / ancestor, ("cpu.max",)
            elif "cpu" in controllers.split(","):
                yield _CGROUP_ROOT / "cpu" / ancestor, ("cpu.cfs_quota_us", "cpu.cfs_period_us")
