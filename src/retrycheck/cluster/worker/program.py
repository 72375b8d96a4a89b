"""The code that a worker runs, and the settings of its process."""

import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from retrycheck.checker.tasks import CompletedWork, PendingSearch
from retrycheck.cluster.credentials import Credentials
from retrycheck.cluster.interfaces import CoreGroup, PartitionHost, WorkerEnvironment
from retrycheck.slices.engines import SearchBudget, SearchEngine
from retrycheck.slices.results import CheckTask, LocalResult
from retrycheck.slices.searches import ScenarioSearch

_WARM_UP_UNITS = 10**6


@dataclass(frozen=True)
class WorkerSettings:
    """`memory_bytes` caps the searches of one process. `peer_host` is `None` for Unix sockets.

    A process whose item runs `overrun_seconds` beyond its budget exits, and is restarted.
    """

    server_addresses: tuple[str, ...]
    credentials: Credentials | None
    data_directory: Path
    memory_bytes: int
    machine_id: str
    peer_host: str | None
    drain_seconds: float = 10.0
    overrun_seconds: float = 300.0
    core_group: CoreGroup | None = None
    should_discover_servers: bool = False


@dataclass(frozen=True)
class WorkerProgram:
    run_check: Callable[
        [CheckTask, Mapping[bytes, CompletedWork], SearchBudget], LocalResult | PendingSearch
    ]
    create_engine: Callable[[ScenarioSearch], SearchEngine]
    create_host: Callable[[WorkerEnvironment], PartitionHost]


def load_program() -> WorkerProgram:
    """Import all that a worker needs and load the kernel, so that forked processes share them."""
    import retrycheck.checker.searching
    import retrycheck.rules.induction.prove  # noqa: F401
    from retrycheck.checker.engines import create_engine
    from retrycheck.checker.local import run_check
    from retrycheck.cluster.partitioned.host import create_host
    from retrycheck.search.engine import load_kernel
    from retrycheck.search.native.loader import get_object_path
    from retrycheck.symbolic.solving import Budget, Solver
    from retrycheck.symbolic.terms import Terms

    if sys.stderr.isatty() and not get_object_path().exists():
        print("Compiling the search kernel. This takes about a minute, once.", file=sys.stderr)
    load_kernel()
    # The first query of a process loads Z3 and builds its tables.
    Solver(Terms(), Budget(_WARM_UP_UNITS)).is_satisfiable()
    return WorkerProgram(run_check, create_engine, create_host)
