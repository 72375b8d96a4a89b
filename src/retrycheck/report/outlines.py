"""What a comparison reads of the services that an edit leaves unchanged.

That is a small part of a report, so it is decoded without the rest.
"""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from retrycheck.schema.findings import AcceptEntry
from retrycheck.schema.locations import Location
from retrycheck.schema.summaries import Mark
from retrycheck.schema.values import Record


class OperationOutline(Record, frozen=True):
    """The members of `OperationSummary` with these names."""

    marks: tuple[Mark, ...]
    location: Location | None = None
    targets: tuple[str, ...] = ()
    acceptances: tuple[AcceptEntry, ...] = ()
    opt_outs: tuple[str, ...] = ()
    statement_counts: tuple[tuple[int, int], ...] = ()


class ServiceOutline(msgspec.Struct):
    operations: dict[str, OperationOutline]


class _FindingOutline(Record, frozen=True):
    target: str


class _RequirementOutline(Record, frozen=True):
    level: str | None = None


class ObligationOutline(Record, frozen=True):
    """The members of `ObligationReport` with these names."""

    id: str
    verdict: str
    requirement: _RequirementOutline
    findings: tuple[_FindingOutline, ...] = ()
    check_cause: str | None = None


class ModelOutline(NamedTuple):
    """The operations by name, and the obligations by identifier, in the order of the report."""

    operations: dict[str, OperationOutline]
    obligations: dict[str, ObligationOutline]

    def find_recoverability(self, operation_name: str) -> ObligationOutline | None:
        return self.obligations.get(f"{operation_name}/recoverability")


def create_outline(
    services: Iterable[ServiceOutline], obligations: Iterable[ObligationOutline]
) -> ModelOutline:
    return ModelOutline(
        {name: operation for service in services for name, operation in service.operations.items()},
        {obligation.id: obligation for obligation in obligations},
    )


def join_outlines(parts: Iterable[ModelOutline]) -> ModelOutline:
    outline = ModelOutline({}, {})
    for part in parts:
        outline.operations.update(part.operations)
        outline.obligations.update(part.obligations)
    return outline
