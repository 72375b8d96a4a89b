"""How much of the machine's memory, or of the container's, is left."""

import re
from pathlib import Path

import psutil

from retrycheck.cluster.limits import get_memory_limit

_CGROUP_STATISTICS = (Path("/sys/fs/cgroup/memory.stat"), Path("/sys/fs/cgroup/memory/memory.stat"))
_ANONYMOUS_BYTES = re.compile(r"^(?:anon|total_rss) (\d+)$", re.MULTILINE)


def measure_free_fraction() -> float:
    machine, limit = psutil.virtual_memory(), get_memory_limit()
    free_bytes = int(machine.available)
    for path in _CGROUP_STATISTICS if limit < machine.total else ():
        if path.exists() and (match := _ANONYMOUS_BYTES.search(path.read_text())):
            free_bytes = min(free_bytes, limit - int(match[1]))
    return free_bytes / limit
