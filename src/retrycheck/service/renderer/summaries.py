"""Counts the verdicts in the report of a head, by owner and by component."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import msgspec

from retrycheck.client.summaries import AcceptedFinding, BlockingCause, Counts, HeadSummary, OptOut
from retrycheck.report.outlines import OperationOutline
from retrycheck.report.reading import LazyReport
from retrycheck.schema.findings import AcceptEntry
from retrycheck.schema.locations import Location
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.verdicts import TRANSIENT_CAUSES
from retrycheck.service.renderer.messages import Rendering
from retrycheck.service.report_cache import Page, decompress_report

_ROOT_CAUSE_COUNT = 20


class _Service(msgspec.Struct):
    operations: dict[str, OperationOutline]
    owner: str = ""


class _Obligation(msgspec.Struct):
    id: str
    location: Location


def summarize_pages(pages: Sequence[Page]) -> Rendering:
    return Rendering(msgspec.json.encode(summarize_report(LazyReport(decompress_report(pages)))))


def summarize_report(report: LazyReport) -> HeadSummary:
    encoded = report.encoded_services.items()
    services = {name: msgspec.json.decode(raw, type=_Service) for name, raw in encoded}
    attribution, total = _Attribution(services), Counts()
    by_owner, by_component = defaultdict[str, Counts](Counts), defaultdict[str, Counts](Counts)

    def add_count(member: str, owner: str, component: str) -> None:
        for counts in (total, by_owner[owner], by_component[component]):
            setattr(counts, member, getattr(counts, member) + 1)

    for name in attribution.components:
        add_count("services", **attribution.find_parties(name))
    for raw in report.encoded_obligations:
        obligation = msgspec.json.decode(raw, type=_Obligation)
        unproven = report.unproven_obligations.get(obligation.id)
        verdict = unproven.effective_verdict if unproven else "proven"
        add_count(verdict, **attribution.find_parties(obligation.id, obligation.location))
    opt_outs = [
        OptOut(name, requirement, **attribution.find_parties(name))
        for service in services.values()
        for name, operation in service.operations.items()
        for requirement in operation.opt_outs
    ]
    for opt_out in opt_outs:
        add_count("opt_outs", opt_out.owner, opt_out.component)
    causes = [
        BlockingCause(c.goal, c.verdict, c.blocked_count, **attribution.find_parties(c.goal))
        for c in report.root_causes[:_ROOT_CAUSE_COUNT]
    ]
    acceptances = [
        AcceptedFinding(
            entry.obligation_id,
            entry.target,
            entry.reason,
            entry.expires,
            entry.is_expired,
            **attribution.find_parties(entry.obligation_id, entry.location),
        )
        for entry in dict.fromkeys(_iter_entries(report, services))
    ]
    acceptances.sort(key=lambda item: (not item.expires, item.expires, item.id))
    options = report.header.options
    return HeadSummary(
        *(total, dict(by_owner), dict(by_component), causes, acceptances, opt_outs),
        report.header.date,
        is_whole=not (options.select or options.bounds),
        is_complete=TRANSIENT_CAUSES.isdisjoint(
            cause
            for o in report.unproven_obligations.values()
            for cause in (o.cause, o.check_cause)
        ),
    )


def _iter_entries(report: LazyReport, services: dict[str, _Service]) -> Iterator[AcceptEntry]:
    unmatched = set(report.unmatched_acceptances)
    for operation in (
        item for service in services.values() for item in service.operations.values()
    ):
        yield from (entry for entry in operation.acceptances if entry not in unmatched)
    for obligation in report.unproven_obligations.values():
        yield from (finding.acceptance for finding in obligation.findings if finding.acceptance)
    yield from (entry for entry in report.unmatched_acceptances if entry.is_expired)


class _Attribution:
    """A flow or an external belongs to the only owner of the services of its component."""

    def __init__(self, services: dict[str, _Service]) -> None:
        self._services = services
        self.components = {
            name: _get_component(operation.location)
            for name, service in services.items()
            for operation in service.operations.values()
        }
        self._owners = defaultdict[str, set[str]](set)
        for name, component in self.components.items():
            self._owners[component].add(services[name].owner)

    def find_parties(self, identifier: str, location: Location | None = None) -> dict[str, str]:
        if (name := get_service_name(identifier)) in self.components:
            return {"owner": self._services[name].owner, "component": self.components[name]}
        owners = self._owners[component := _get_component(location)]
        return {"owner": min(owners) if len(owners) == 1 else "", "component": component}


def _get_component(location: Location | None) -> str:
    return location.file.partition("/")[0] if location else ""
