"""Finishes the checks of a head or a base that passed the deadline, in a run with a long one.

All these runs have one submitter, so together they get one share of the workers.
"""

import contextlib
import time
from collections.abc import Awaitable, Callable

from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS
from retrycheck.schema.values import compute_digest
from retrycheck.service.errors import RequestError
from retrycheck.service.slow_checks import MAX_SLOW_CHECK_COUNT, split_task_keys
from retrycheck.service.storage.admission import NewRun
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.leases import Lease
from retrycheck.service.storage.manifests import VerifiedFiles
from retrycheck.service.storage.queue import QueueLimit
from retrycheck.service.storage.results import SECONDS_PER_DAY
from retrycheck.service.storage.runs import StoredModel
from retrycheck.service.storage.transactions import Mode, StoreError, Transaction

SERVICE_SUBMITTER = "retrycheck"

_LONG_DEADLINE_SECONDS = 3600.0
# Each has a planner of its own, and the bases of one repository share most of their checks.
_MAX_LONG_RUN_COUNT = 2
# A shorter deadline only asks whether the model is valid.
_MIN_DEADLINE_SECONDS = 1.0


class LongRuns:
    def __init__(
        self,
        database: Database,
        submit_run: Callable[[NewRun], Awaitable[object]],
        get_queue_limit: Callable[[], QueueLimit],
    ) -> None:
        self._database, self._submit_run = database, submit_run
        self._get_queue_limit = get_queue_limit

    async def continue_head(self, lease: Lease, overdue_checks: bytes, project: str | None) -> None:
        assert lease.options is not None
        model = StoredModel(lease.manifest, lease.options)
        await self._submit_model(model, lease.checker_version, overdue_checks, project)

    async def continue_base(
        self, lease: Lease, overdue_checks: bytes, base: StoredModel | None
    ) -> None:
        """`base` is set if the run of `lease` has skipped checks of its base.

        A run without a base is likely to become one, and is continued if it has a backlog.
        """
        if lease.details.base is None and lease.options and _is_backlog(overdue_checks):
            base = StoredModel(lease.manifest, lease.options)
        is_ordinary = _MIN_DEADLINE_SECONDS <= lease.deadline_seconds <= DEFAULT_DEADLINE_SECONDS
        if base is None or not (is_ordinary and base.options.use_cache):
            return
        if await self._database.run(Mode.READ, _count_long_runs) < _MAX_LONG_RUN_COUNT:
            await self._submit_model(base, lease.checker_version, overdue_checks, base.manifest)

    async def _submit_model(
        self, model: StoredModel, checker_version: str, overdue_checks: bytes, subject: object
    ) -> None:
        """The same slow checks get one run a day, and the backlog of one `subject` one an hour."""
        has_slow_checks = bool(overdue_checks) and not _is_backlog(overdue_checks)
        period = time.time() // (SECONDS_PER_DAY if has_slow_checks else _LONG_DEADLINE_SECONDS)
        key = overdue_checks if has_slow_checks else subject, checker_version, period
        run = NewRun(
            self._database.generate_run_id(),
            SERVICE_SUBMITTER,
            compute_digest(key).hex(),
            VerifiedFiles(model.manifest),
            model.options,
            _LONG_DEADLINE_SECONDS,
            checker_version,
            self._get_queue_limit(),
        )
        # The next run with these checks tries again.
        with contextlib.suppress(RequestError, StoreError):
            await self._submit_run(run)


def _is_backlog(overdue_checks: bytes) -> bool:
    return len(split_task_keys(overdue_checks)) > MAX_SLOW_CHECK_COUNT


def get_last_long_run_time(transaction: Transaction) -> float | None:
    """Return the time at which the last one ended."""
    ((finished_at,),) = transaction.query(
        "SELECT max(finished_at) FROM runs WHERE submitter = ? AND deadline_seconds = ?",
        SERVICE_SUBMITTER,
        _LONG_DEADLINE_SECONDS,
    )
    return None if finished_at is None else float(finished_at)


def _count_long_runs(transaction: Transaction) -> int:
    ((count,),) = transaction.query(
        "SELECT count(*) FROM runs WHERE finished_at IS NULL AND submitter = ? "
        "AND deadline_seconds = ?",
        SERVICE_SUBMITTER,
        _LONG_DEADLINE_SECONDS,
    )
    return int(count)
