"""Runs the lints of many new operations in forked processes, as they are most of a cold plan."""

import contextlib
import gc
import pickle
from collections.abc import Generator, Sequence

from retrycheck.forks import poll_forks
from retrycheck.lints.queries import Query, update_operation_queries
from retrycheck.relations.views import DerivedRelations, intern_subjects
from retrycheck.schema.requirements import get_service_name

# Fewer operations take less time than the forks, each of which derives the shared relations again.
MIN_OPERATION_COUNT = 200
_POLL_SECONDS = 0.01


def iter_new_queries(
    derived: DerivedRelations, names: Sequence[str]
) -> Generator[tuple[Query, ...] | None, None, None]:
    """Yield the queries of each of the operations `names`, and `None` while it waits for them."""

    def run_queries(index: int) -> tuple[Query, ...]:
        service = get_service_name(names[index])
        return update_operation_queries(derived, service, names[index], None, set())

    def encode_queries(index: int) -> bytes:
        if not gc.isenabled():
            # A cold planner defers collections, but a query creates mostly garbage.
            gc.freeze()
            gc.enable()
        # A later edit finds the queries to repeat through the entries that they have read.
        derived.take_new_entries()
        return pickle.dumps((run_queries(index), derived.take_new_entries()))

    if len(names) < MIN_OPERATION_COUNT:
        yield from map(run_queries, range(len(names)))
        return
    with contextlib.closing(poll_forks(encode_queries, len(names), _POLL_SECONDS)) as results:
        for index in range(len(names)):
            while (content := next(results)) is None:
                yield None
            if not content:
                yield run_queries(index)
                continue
            queries, entries = pickle.loads(content)
            derived.adopt_entries(entries)
            yield tuple(query._replace(reads=intern_subjects(query.reads)) for query in queries)
