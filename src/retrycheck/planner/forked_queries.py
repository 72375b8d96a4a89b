"""Runs the lints that a plan needs, in forked processes if they take long."""

import contextlib
import gc
import itertools
import math
import pickle
import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Sequence
from typing import Any, Generic, NamedTuple, TypeVar

from retrycheck.forks import poll_forks
from retrycheck.lints.queries import Query, run_query
from retrycheck.lints.sibling_payments import derive_payments
from retrycheck.relations.projections import Subject, intern_subjects
from retrycheck.relations.views import DerivedRelations, create_view
from retrycheck.schema.requirements import get_service_name

# Each fork takes 20 ms, derives the shared relations again, and keeps what it has memoized.
MIN_FORKED_SECONDS = 0.5
TRIAL_SECONDS = 0.1
_SECONDS_PER_FORK = 0.15
_MAX_FORK_COUNT = 8
_MIN_BATCH_COUNT = 8 * _MAX_FORK_COUNT
_POLL_SECONDS = 0.005
# Of the derived relations in one batch.
_MAX_KEY_COUNT = 32
# The mean time of `derive_payments`.
_SUBSCRIBER_SECONDS = 0.001
# A query leaves mostly cyclic garbage, and a planner defers its other collections.
_MAX_YOUNG_OBJECT_COUNT = 10_000

_T = TypeVar("_T")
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
        self._collect_garbage()
        return queries

    def compute_entries(self, keys: Iterable[Subject]) -> None:
        for key in keys:
            self._forms[0].get_entry(key)
        self._collect_garbage()

    def derive_payments(self, subscribers: Iterable[tuple[int, str]]) -> None:
        for form, name in subscribers:
            derive_payments(create_view(self._forms[form], set()), name)
        self._collect_garbage()

    def _collect_garbage(self) -> None:
        # The first collection also visits the young objects of the caller.
        limit = max(_MAX_YOUNG_OBJECT_COUNT, self._young_count // 4)
        if gc.get_count()[0] - self._young_count > limit:
            gc.collect(0)
            self._young_count = 0

    def _encode_result(self, compute: Callable[[], object]) -> bytes:
        """Call it in a fork. A later edit finds the queries to repeat through their entries."""
        if not self._is_frozen:
            gc.freeze()  # A collection would copy the pages of the parent.
            self._young_count, self._is_frozen = 0, True
        for derived in self._forms:
            derived.take_new_entries()
        return pickle.dumps((compute(), [derived.take_new_entries() for derived in self._forms]))

    def adopt_entries(self, content: bytes) -> Any:
        """Return the result that `content` holds beside them."""
        result, entries = pickle.loads(content)
        for derived, own_entries in zip(self._forms, entries, strict=True):
            derived.adopt_entries(own_entries)
        return result

    def encode_entries(self, keys: Iterable[Subject]) -> bytes:
        return self._encode_result(lambda: self.compute_entries(keys))

    def encode_payments(self, subscribers: Iterable[tuple[int, str]]) -> bytes:
        return self._encode_result(lambda: self.derive_payments(subscribers))

    def encode_queries(self, jobs: Iterable[QueryJob]) -> bytes:
        """Empty reads stand for the known ones."""

        def run_job(job: QueryJob) -> list[Query | None]:
            return [
                query._replace(reads=()) if query and query.reads is _get_reads(job, *at) else query
                for query, at in zip(self.run_job(job), job.indexes, strict=True)
            ]

        return self._encode_result(lambda: list(map(run_job, jobs)))

    def decode_queries(self, jobs: Iterable[QueryJob], content: bytes) -> Iterator[FormQueries]:
        for job, queries in zip(jobs, self.adopt_entries(content), strict=True):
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
    runner, trial = _Runner(forms), _Trial(sum(job.seconds for job in jobs))
    pending = deque(jobs)
    while pending and (len(pending) == 1 or not trial.needs_forks()):
        with trial.measure_job((job := pending.popleft()).seconds):
            queries = runner.run_job(job)
        yield _merge_queries(job, queries)
    batches = _split_jobs(pending)
    with contextlib.closing(_poll_batches(runner.encode_queries, batches, trial)) as contents:
        for item in contents:
            if item is None:
                yield None
            elif item.content:
                yield from runner.decode_queries(*item)
            else:
                yield from (_merge_queries(job, runner.run_job(job)) for job in item.batch)


def derive_shared_relations(
    forms: Sequence[DerivedRelations], jobs: Iterable[QueryJob]
) -> Generator[None, None, None]:
    """Share out the subscribers of the topics of `jobs`, which each later fork would trace."""
    topics = set[tuple[int, str]]()
    for job in jobs:
        for form in {form for form, _ in job.indexes}:
            service = forms[form].relations.profiles[get_service_name(job.operation)].service
            topics.add((form, service.operations[job.operation].topic or ""))
    by_service = defaultdict[str, list[tuple[int, str]]](list)
    for form, topic in sorted(topics):
        names = forms[form].relations.subscribers.get(topic, ())
        for name in names if len(names) > 1 else ():
            by_service[get_service_name(name)].append((form, name))
    if sum(map(len, by_service.values())) * _SUBSCRIBER_SECONDS < MIN_FORKED_SECONDS:
        return
    runner, batches = _Runner(forms), list(by_service.values())
    with contextlib.closing(_poll_batches(runner.encode_payments, batches, _Trial(1))) as items:
        for item in items:
            if item is not None and item.content:
                runner.adopt_entries(item.content)
            yield None


def update_relations(derived: DerivedRelations, changes: set[Subject]) -> Iterator[None]:
    """Compute the entries of `derived` again that `changes` reach, and yield now and then."""
    runner = _Runner([derived])
    for keys in derived.iter_stale_keys(changes):
        trial, size = _Trial(len(keys)), min(_MAX_KEY_COUNT, 1 + len(keys) // _MIN_BATCH_COUNT)
        pending = deque(keys[start : start + size] for start in range(0, len(keys), size))
        while pending and (len(pending) == 1 or not trial.needs_forks()):
            with trial.measure_job(len(batch := pending.popleft())):
                runner.compute_entries(batch)
            yield None
        with contextlib.closing(
            _poll_batches(runner.encode_entries, list(pending), trial)
        ) as items:
            for item in items:
                if item is not None and item.content:
                    runner.adopt_entries(item.content)
                elif item is not None:
                    runner.compute_entries(item.batch)
                yield None


class _Trial:
    """A job is often much faster than it was, as more is memoized. The first ones show how much."""

    def __init__(self, total_cost: float) -> None:
        self._spent_seconds, self._spent_cost, self._remaining_cost = 0.0, 0.0, total_cost

    @contextlib.contextmanager
    def measure_job(self, cost: float) -> Iterator[None]:
        start_time = time.thread_time()
        yield
        self._spent_seconds += time.thread_time() - start_time
        self._spent_cost += cost
        self._remaining_cost -= cost

    def estimate_seconds(self) -> float:
        """Return the time of the remaining jobs."""
        rate = self._spent_seconds / self._spent_cost if self._spent_cost else math.inf
        return self._remaining_cost * rate

    def needs_forks(self) -> bool:
        return (
            self._spent_seconds >= TRIAL_SECONDS and self.estimate_seconds() >= MIN_FORKED_SECONDS
        )


class _BatchResult(NamedTuple, Generic[_T]):
    """`content` is empty if no fork has delivered it."""

    batch: _T
    content: bytes


def _poll_batches(
    encode_batch: Callable[[_T], bytes], batches: Sequence[_T], trial: _Trial
) -> Generator[_BatchResult[_T] | None, None, None]:
    """Yield `None` once the forks have started, and while it waits for them."""
    if not batches:
        return
    results = poll_forks(
        lambda index: encode_batch(batches[index]),
        len(batches),
        _POLL_SECONDS,
        max_process_count=max(
            2, int(min(_MAX_FORK_COUNT, trial.estimate_seconds() / _SECONDS_PER_FORK))
        ),
        runs_ahead=True,
    )
    with contextlib.closing(results):
        contents = itertools.chain([next(results)], results)
        yield None
        for batch in batches:
            while (content := next(contents)) is None:
                yield None
            yield _BatchResult(batch, content)


def _split_jobs(jobs: Collection[QueryJob]) -> list[list[QueryJob]]:
    """One fork takes all jobs of a service, which share their analyses, if there are many."""
    groups = itertools.groupby(jobs, lambda job: get_service_name(job.operation))
    batches = [list(group) for _, group in groups]
    return batches if len(batches) >= _MIN_BATCH_COUNT else [[job] for job in jobs]
