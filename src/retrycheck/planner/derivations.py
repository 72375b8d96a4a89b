"""The queries of the lints for one service, and what they have read."""

import itertools
import operator
from collections.abc import Collection, Generator, Iterator, Sequence, Set
from typing import NamedTuple

from retrycheck.lints.queries import ServiceQueries
from retrycheck.lints.registry import ANALYSES
from retrycheck.model.linking.indexes import find_replaced_keys
from retrycheck.planner.forked_queries import FormQueries, QueryJob
from retrycheck.relations.projections import Subject

_NEW_QUERY_SECONDS = 0.0002


class Derivation(NamedTuple):
    """What the plan of one service follows from.

    `context_reads` decide its context but for the hazards of `queries`, whose reads are a subset of
    `query_reads`.
    """

    context_reads: Set[Subject] = frozenset()
    queries: ServiceQueries = {}
    query_reads: Set[Subject] = frozenset()


class LintedService(NamedTuple):
    """The operations of a service to lint in one form, and the `changes` since `derivation`."""

    operations: Collection[str]
    derivation: Derivation
    changes: set[Subject]


def iter_query_jobs(forms: Sequence[LintedService]) -> Iterator[QueryJob]:
    """Yield the queries that a form lacks, and those that have read one of its changes."""
    for name in dict.fromkeys(name for form in forms for name in form.operations):
        known = [
            form.derivation.queries.get(name, ()) if name in form.operations else ()
            for form in forms
        ]
        indexes, seconds = list[tuple[int, int]](), 0.0
        for form_index, (operations, _, changes) in enumerate(forms):
            if name in operations and not known[form_index]:
                indexes += ((form_index, index) for index in range(len(ANALYSES)))
                seconds += _NEW_QUERY_SECONDS * len(ANALYSES)
            for index, query in enumerate(known[form_index] if changes else ()):
                if not changes.isdisjoint(query.reads):
                    indexes.append((form_index, index))
                    seconds += query.seconds
        if indexes:
            yield QueryJob(name, indexes, known, seconds)


def select_readers(
    derivations: dict[str, Derivation], member: str, changes: set[Subject]
) -> Iterator[str]:
    """Yield the services whose `member` has one of `changes`. The others cost no Python code."""
    reads = map(operator.attrgetter(member), derivations.values() if changes else ())
    return itertools.compress(derivations, map(operator.not_, map(changes.isdisjoint, reads)))


def sum_query_seconds(old: dict[str, Derivation], new: dict[str, Derivation]) -> float:
    """Return the time of the queries that `new` has repeated, as a return to `old` would."""
    return sum(
        query.seconds
        for service in find_replaced_keys(old, new) & old.keys() & new.keys()
        for name, queries in old[service].queries.items()
        for query, other in zip(queries, new[service].queries.get(name, ()), strict=False)
        if query is not other
    )


def update_queries(
    forms: Sequence[LintedService],
    jobs: list[QueryJob],
    results: Iterator[FormQueries | None],
) -> Generator[None, None, list[Derivation]]:
    """Return the derivation of one service in each form. `results` continues with its `jobs`."""
    old = [form.derivation for form in forms]
    queries = [{n: form.derivation.queries.get(n, ()) for n in form.operations} for form in forms]
    reads = [set[Subject]() for _ in forms]
    for job in jobs:
        while (found := next(results)) is None:
            yield None
        for form, index in job.indexes:
            query, known = found[form][index], job.known[form]
            queries[form][job.operation] = tuple(found[form])
            if not known or query.reads is not known[index].reads:
                reads[form].update(query.reads)
        yield None
    return [
        each._replace(
            queries=own_queries,
            query_reads=each.query_reads if added <= each.query_reads else added | each.query_reads,
        )
        for each, own_queries, added in zip(old, queries, reads, strict=True)
    ]
