"""The queries of the lints for one service, and what they have read."""

import itertools
import operator
from collections.abc import Generator, Iterator, Set
from typing import NamedTuple

from retrycheck.lints.queries import Query, ServiceQueries
from retrycheck.planner.forked_queries import QueryJob
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.projections import Subject


class Derivation(NamedTuple):
    """What the plan of one service follows from.

    `context_reads` decide its context but for the hazards of `queries`, whose reads are a subset of
    `query_reads`.
    """

    context_reads: Set[Subject] = frozenset()
    queries: ServiceQueries = {}
    query_reads: Set[Subject] = frozenset()


def select_readers(
    derivations: dict[str, Derivation], member: str, changes: set[Subject]
) -> Iterator[str]:
    """Yield the services whose `member` has one of `changes`. The others cost no Python code."""
    reads = map(operator.attrgetter(member), derivations.values() if changes else ())
    return itertools.compress(derivations, map(operator.not_, map(changes.isdisjoint, reads)))


def update_queries(
    profile: ServiceProfile,
    old: Derivation,
    jobs: list[QueryJob],
    results: Iterator[list[Query] | None],
) -> Generator[None, None, Derivation]:
    """`results` continues with those of `jobs`."""
    queries = {name: old.queries.get(name, ()) for name in profile.footprints}
    reads = set[Subject]()
    for job in jobs:
        while (found := next(results)) is None:
            yield None
        updated = dict(enumerate(queries[job.operation])) | dict(
            zip(job.indexes, found, strict=True)
        )
        queries[job.operation] = tuple(updated.values())
        pairs = zip(found, job.old_reads, strict=True)
        reads.update(*(query.reads for query, known in pairs if query.reads is not known))
        yield None
    all_reads = old.query_reads if reads <= old.query_reads else reads.union(old.query_reads)
    return old._replace(queries=queries, query_reads=all_reads)
