"""Keeps the hazards of each analysis of each operation, with the subjects that it has read."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.lints.collection import create_fault_hazard
from retrycheck.lints.registry import ANALYSES
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import DerivedRelations, Subject, create_view, intern_subjects
from retrycheck.relations.work_limit import (
    WorkLimitError,
    create_limit_hazard,
    limit_work,
    spend_work,
)
from retrycheck.slices.values import Hazard, merge_hazards


class Query(NamedTuple):
    """The result of one of `ANALYSES` for one operation, valid while `reads` are unchanged."""

    hazards: tuple[Hazard, ...]
    reads: tuple[Subject, ...]
    has_fault: bool


# For each operation of a service, a query for each of `ANALYSES`.
ServiceQueries = dict[str, tuple[Query, ...]]


def update_queries(
    derived: DerivedRelations,
    profile: ServiceProfile,
    old: Mapping[str, tuple[Query, ...]],
    changes: set[Subject],
) -> ServiceQueries:
    """`changes` holds the subjects that differ between the models of `derived` and of `old`."""
    service = profile.service.name
    return {
        name: update_operation_queries(derived, service, name, old.get(name), changes)
        for name in profile.footprints
    }


def update_operation_queries(
    derived: DerivedRelations,
    service: str,
    name: str,
    old: tuple[Query, ...] | None,
    changes: set[Subject],
) -> tuple[Query, ...]:
    return tuple(
        old[index]
        if old is not None and changes.isdisjoint(old[index].reads)
        else _run_query(derived, service, name, index)
        for index in range(len(ANALYSES))
    )


def iter_query_hazards(queries: ServiceQueries) -> Iterator[Hazard]:
    for operation_queries in queries.values():
        for query in operation_queries:
            yield from query.hazards
            if query.has_fault:
                break


def _run_query(derived: DerivedRelations, service: str, name: str, index: int) -> Query:
    reads: set[Subject] = {("exists", name)}
    view, hazards = create_view(derived, reads), list[Hazard]()
    try:
        with limit_work():
            for hazard in ANALYSES[index](view, view.profiles[service], name):
                spend_work()
                hazards.append(hazard)
    except WorkLimitError:
        return Query((create_limit_hazard(name),), intern_subjects(reads), False)
    except Exception as error:  # A defect must cost only the proofs of this operation.
        return Query((*hazards, create_fault_hazard(name, error)), intern_subjects(reads), True)
    return Query(merge_hazards(hazards), intern_subjects(reads), False)
