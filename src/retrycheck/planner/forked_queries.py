"""Runs the lints that a plan needs, in forked processes if they take long."""

import contextlib
import gc
import itertools
import math
import pickle
import time
from collections import deque
from collections.abc import Collection, Generator, Iterable, Iterator, Sequence
from typing import NamedTuple

from retrycheck.forks import poll_forks
from retrycheck.lints.queries import Query, run_query
from retrycheck.relations.projections import Subject, intern_subjects
from retrycheck.relations.views import DerivedRelations
from retrycheck.schema.requirements import get_service_name

# Each fork takes 20 ms, derives the shared relations again, and keeps what it has memoized.
MIN_FORKED_SECONDS = 0.5
TRIAL_SECONDS = 0.1
_SECONDS_PER_FORK = 0.15
_MAX_FORK_COUNT = 8
_MIN_BATCH_COUNT = 8 * _MAX_FORK_COUNT
_POLL_SECONDS = 0.005
# A query leaves mostly cyclic garbage, and a planner defers its other collections.
_MAX_YOUNG_OBJECT_COUNT = 100_000

# For each form of the model, a query for each of `ANALYSES`, or none if it is not linted there.
FormQueries = Sequence[Sequence[Query]]


class QueryJob(NamedTuple):
    """The queries of `operation` to run, by the index of the form and that of the analysis.

    `known` has its queries before the edit, and `seconds` the expected time. Form 0 is the declared
    model.
    """

    operation: str
    indexes: Sequence[tuple[int, int]]
    known: FormQueries
    seconds: float


class _Runner:
    """A form takes over a query of the declared model if all that it has read is equal."""

    def __init__(self, forms: Sequence[DerivedRelations]) -> None:
        self._forms = forms
        self._young_count, self._is_frozen = gc.get_count()[0], False

    def run_job(self, job: QueryJob) -> list[Query | None]:
        """Return a query for each of `job.indexes`. `None` stands for the declared model's."""
        declared, queries = dict(enumerate(job.known[0])), list[Query | None]()
        for form, index in job.indexes:
            derived = self._forms[form]
            if form and index in declared and derived.equals_original(declared[index].reads):
                queries.append(None)
                continue
            queries.append(
                query := run_query(derived, job.operation, index, _get_reads(job, form, index))
            )
            if not form:
                declared[index] = query
        if gc.get_count()[0] - self._young_count > _MAX_YOUNG_OBJECT_COUNT:
            gc.collect(0)
            self._young_count = 0
        return queries

    def encode_batch(self, jobs: Iterable[QueryJob]) -> bytes:
        """Call it in a fork. Empty reads stand for the known ones."""
        if not self._is_frozen:
            gc.freeze()  # A collection would copy the pages of the parent.
            self._young_count, self._is_frozen = 0, True
        # A later edit finds the queries to repeat through the entries that they have read.
        for derived in self._forms:
            derived.take_new_entries()
        queries = [
            [
                query._replace(reads=())
                if query and query.reads is _get_reads(job, *indexes)
                else query
                for query, indexes in zip(self.run_job(job), job.indexes, strict=True)
            ]
            for job in jobs
        ]
        return pickle.dumps((queries, [derived.take_new_entries() for derived in self._forms]))

    def decode_batch(self, jobs: Iterable[QueryJob], content: bytes) -> Iterator[FormQueries]:
        batch_queries, entries = pickle.loads(content)
        for derived, own_entries in zip(self._forms, entries, strict=True):
            derived.adopt_entries(own_entries)
        for job, queries in zip(jobs, batch_queries, strict=True):
            restored = (
                query and query._replace(reads=intern_subjects(query.reads) or _get_reads(job, *at))
                for query, at in zip(queries, job.indexes, strict=True)
            )
            yield _merge_queries(job, restored)


def _get_reads(job: QueryJob, form: int, index: int) -> tuple[Subject, ...]:
    return job.known[form][index].reads if job.known[form] else ()


def _merge_queries(job: QueryJob, queries: Iterable[Query | None]) -> FormQueries:
    merged = [dict(enumerate(known)) for known in job.known]
    for (form, index), query in zip(job.indexes, queries, strict=True):
        merged[form][index] = query or merged[0][index]
    return [tuple(each.values()) for each in merged]


def iter_query_results(
    forms: Sequence[DerivedRelations], jobs: Sequence[QueryJob]
) -> Generator[FormQueries | None, None, None]:
    """Yield all queries of the operation of each of `jobs`, and `None` while it waits for them.

    The first `None` tells that the forks have started. They go on while the caller does other work.
    """
    runner = _Runner(forms)
    # A query is often much faster than it was, as more is memoized. The first jobs show how much.
    spent_seconds, expected_seconds, later_seconds = 0.0, 0.0, sum(job.seconds for job in jobs)
    pending = deque(jobs)
    while pending and (
        len(pending) == 1
        or spent_seconds < TRIAL_SECONDS
        or later_seconds * spent_seconds < MIN_FORKED_SECONDS * expected_seconds
    ):
        start_time, job = time.thread_time(), pending.popleft()
        queries = runner.run_job(job)
        spent_seconds += time.thread_time() - start_time
        expected_seconds += job.seconds
        later_seconds -= job.seconds
        yield _merge_queries(job, queries)
    if not (batches := _split_jobs(pending)):
        return
    seconds = later_seconds * spent_seconds / expected_seconds if expected_seconds else math.inf
    fork_count = max(2, int(min(_MAX_FORK_COUNT, seconds / _SECONDS_PER_FORK)))
    results = poll_forks(
        lambda index: runner.encode_batch(batches[index]),
        len(batches),
        _POLL_SECONDS,
        max_process_count=fork_count,
        runs_ahead=True,
    )
    with contextlib.closing(results):
        contents = itertools.chain([next(results)], results)
        yield None
        for batch in batches:
            while (content := next(contents)) is None:
                yield None
            if content:
                yield from runner.decode_batch(batch, content)
            else:
                yield from (_merge_queries(job, runner.run_job(job)) for job in batch)


def _split_jobs(jobs: Collection[QueryJob]) -> list[list[QueryJob]]:
    """One fork takes all jobs of a service, which share their analyses, if there are many."""
    groups = itertools.groupby(jobs, lambda job: get_service_name(job.operation))
    batches = [list(group) for _, group in groups]
    return batches if len(batches) >= _MIN_BATCH_COUNT else [[job] for job in jobs]
