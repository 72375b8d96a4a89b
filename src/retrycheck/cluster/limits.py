"""The resource limits of this process and machine."""

import os
import resource
from pathlib import Path

_CGROUP_MEMORY_LIMITS = (
    Path("/sys/fs/cgroup/memory.max"),
    Path("/sys/fs/cgroup/memory/memory.limit_in_bytes"),
)
_OPEN_FILE_LIMIT = 65536


def get_memory_limit() -> int:
    """Return the machine's memory in bytes, or the container's limit if that is lower."""
    limits = [os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")]
    for path in _CGROUP_MEMORY_LIMITS:
        if path.exists() and (text := path.read_text().strip()).isdigit():
            limits.append(int(text))
    return min(limits)


def raise_open_file_limit() -> None:
    """The usual soft limit of 1,024 descriptors is too low for 1,000 workers."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY and soft_limit < min(hard_limit, _OPEN_FILE_LIMIT):
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, _OPEN_FILE_LIMIT), hard_limit))
