"""Compare a model with all of its sources."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from retrycheck.conformance.apis.asyncapi import read_channels
from retrycheck.conformance.apis.comparison import compare_channels
from retrycheck.conformance.bindings import Bindings, apply_acceptances, check_bindings
from retrycheck.conformance.declarations import DeclaredModel
from retrycheck.conformance.findings import Comparison
from retrycheck.conformance.sql.comparison import compare_catalog
from retrycheck.conformance.sql.statements import read_catalog
from retrycheck.conformance.traces.comparison import compare_traces

_LABEL_ORDER = ("mismatch", "unverified", "accepted", "note")


class Sources(NamedTuple):
    sql: Sequence[Path] = ()
    asyncapi: Sequence[Path] = ()
    traces: Sequence[Path] = ()
    openapi: Sequence[Path] = ()


def compare_sources(
    model: DeclaredModel, sources: Sources, bindings: Bindings, service_name: str | None
) -> Comparison:
    """Raises `InputError`."""
    check_bindings(bindings, model)
    services = model.select_services(service_name)
    comparisons, catalog = [], None
    if sources.sql:
        catalog = read_catalog(sources.sql, bindings.dialect)
        comparisons.append(compare_catalog(services, catalog, bindings))
    if sources.asyncapi:
        channels = read_channels(sources.asyncapi)
        comparisons.append(compare_channels(model, services, channels, bindings))
    if sources.traces:
        comparisons.append(compare_traces(model, services, sources.traces, bindings, catalog))
    findings = [finding for comparison in comparisons for finding in comparison.findings]
    findings = apply_acceptances(list(dict.fromkeys(findings)), bindings)
    findings.sort(key=lambda finding: _LABEL_ORDER.index(finding.label))
    return Comparison(findings, [line for item in comparisons for line in item.summaries])
