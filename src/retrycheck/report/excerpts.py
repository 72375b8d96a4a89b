"""Opens the rendered reports of similar models without joining them.

The report of a company has 100 MB or more, and an edit changes a few of its chunks.
"""

import functools
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from weakref import WeakKeyDictionary

import msgspec

from retrycheck.model.linking.indexes import find_replaced_keys
from retrycheck.report.build import RenderedReport, ReportParts
from retrycheck.report.chunk_views import ChunkView
from retrycheck.report.chunks import ITEM_SEPARATOR, ReportChunk
from retrycheck.report.header import END_OF_HEADER, END_OF_REPORT
from retrycheck.report.outlines import ModelOutline, join_outlines
from retrycheck.report.reading import LazyReport
from retrycheck.report.sections import Section
from retrycheck.schema.intent import EFFECT_REQUIREMENT, FLOW_REQUIREMENT
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.summaries import ServiceSummary

# The name of a member with steps, the declaration key of an input, and a receiver.
_StepsKey = tuple[str, str, str]
# A resident process reads many reports, which share most sections.
_VIEWS = WeakKeyDictionary[Section, ChunkView]()


class _Excerpt(LazyReport):
    """Like the excerpt of a server: `content` covers some services, and the methods all of them."""

    def __init__(self, content: bytes, report: RenderedReport, parts: ReportParts) -> None:
        super().__init__(content)
        self._report, self._parts = report, parts
        self._whole_report: LazyReport | None = None

    def get_whole_report(self) -> LazyReport:
        self._whole_report = self._whole_report or LazyReport(self._report.join_chunks())
        return self._whole_report

    def iter_content(self) -> Iterator[bytes]:
        return self.get_whole_report().iter_content()

    def _read_unproven_obligations(self) -> dict[str, ObligationReport]:
        views = map(_get_view, self._parts.obligations.values())
        return self.resolve_obligations(o for view in views for o in view.unproven_obligations)

    def _build_model_outline(self) -> ModelOutline:
        sections = (*self._parts.obligations.values(), *self._parts.summaries.values())
        return join_outlines(_get_view(section).outline for section in sections)

    def get_service(self, name: str) -> ServiceSummary | None:
        if name not in self._services and f"{name}." in self._parts.summaries:
            content = b"{%b}" % _join_sections(self._parts.summaries, [f"{name}."])
            self._services |= msgspec.json.decode(content, type=dict[str, ServiceSummary])
        return self._services.get(name)

    def _read_obligations(self, operation_name: str) -> dict[str, ObligationReport]:
        intents = (f"{operation_name}/{name}" for name in (EFFECT_REQUIREMENT, FLOW_REQUIREMENT))
        prefixes = (f"{get_service_name(operation_name)}.", *intents)
        content = b"[%b]" % _join_sections(self._parts.obligations, prefixes)
        return self._find_obligations(
            operation_name, msgspec.json.decode(content, type=list[msgspec.Raw])
        )


def open_excerpts(reports: Sequence[RenderedReport]) -> list[LazyReport]:
    """Return excerpts that cover each service in which two of `reports` differ."""
    all_parts = [report.parts for report in reports if report.parts]
    if len(all_parts) < len(reports):
        return [LazyReport(report.join_chunks()) for report in reports]
    first, prefixes, step_keys = all_parts[0], set[str](), set[_StepsKey]()
    for other in all_parts[1:]:
        prefixes.update(_iter_differing_prefixes(first.obligations, other.obligations))
        prefixes.update(_iter_differing_prefixes(first.summaries, other.summaries))
        step_keys.update(_iter_differing_steps(first, other))
    # A report that describes no service is that of a fault.
    prefixes.update(next(iter(parts.summaries), "") for parts in all_parts)
    excerpts = list[LazyReport]()
    for report, parts in zip(reports, all_parts, strict=True):
        members = (
            _join_chunks(parts.header),
            *_iter_step_members(parts, prefixes, step_keys),
            b"%b[%b" % (END_OF_HEADER, _join_sections(parts.obligations, prefixes)),
            _join_chunks(parts.model_members),
            _join_sections(parts.summaries, prefixes),
            END_OF_REPORT,
        )
        excerpts.append(_Excerpt(b"".join(members), report, parts))
    return excerpts


def open_obligations(reports: Sequence[RenderedReport]) -> list[LazyReport]:
    """Like `open_excerpts`, with only the header and the obligations, less their steps."""
    all_parts = [report.parts for report in reports if report.parts]
    if len(all_parts) < len(reports):
        return [LazyReport(report.join_chunks()) for report in reports]
    first = all_parts[0].obligations
    prefixes = set[str]().union(*(find_replaced_keys(first, p.obligations) for p in all_parts))
    excerpts = list[LazyReport]()
    for report, parts in zip(reports, all_parts, strict=True):
        sections = filter(None, map(parts.obligations.get, sorted(prefixes)))
        items = b"".join(
            section.abridged_content or _join_chunks(section.chunks) for section in sections
        )
        members = (
            _join_chunks(parts.header),
            b"%b[%b" % (END_OF_HEADER, items.removeprefix(ITEM_SEPARATOR)),
            _join_chunks(parts.model_members),
            END_OF_REPORT,
        )
        excerpts.append(_Excerpt(b"".join(members), report, parts))
    return excerpts


def _get_view(section: Section) -> ChunkView:
    if section not in _VIEWS:
        _VIEWS[section] = ChunkView(functools.partial(_join_chunks, section.chunks))
    return _VIEWS[section]


def _iter_differing_prefixes(
    first: Mapping[str, Section], second: Mapping[str, Section]
) -> Iterator[str]:
    for prefix in find_replaced_keys(first, second):
        sections = first.get(prefix), second.get(prefix)
        digests = [section and [chunk.digest for chunk in section.chunks] for section in sections]
        if digests[0] != digests[1]:
            yield prefix


def _iter_differing_steps(first: ReportParts, second: ReportParts) -> Iterator[_StepsKey]:
    for member in first.steps:
        inputs = first.steps[member], second.steps[member]
        for key in find_replaced_keys(*inputs):
            old, new = (each[key].steps if key in each else {} for each in inputs)
            yield from ((member, key, name) for name, _ in old.items() ^ new.items())


def _iter_step_members(
    parts: ReportParts, prefixes: Collection[str], keys: Collection[_StepsKey]
) -> Iterator[bytes]:
    for member, inputs in parts.steps.items():
        selected = {
            key: {
                name: msgspec.Raw(steps)
                for name, steps in receivers.encoded.values.items()
                if f"{get_service_name(name)}." in prefixes or (member, key, name) in keys
            }
            for key, receivers in inputs.items()
        }
        yield ITEM_SEPARATOR + msgspec.json.encode({member: selected})[1:-1]


def _join_sections(sections: Mapping[str, Section], prefixes: Iterable[str]) -> bytes:
    chunks = (
        c for prefix in sorted(prefixes) if prefix in sections for c in sections[prefix].chunks
    )
    return _join_chunks(chunks).removeprefix(ITEM_SEPARATOR)


def _join_chunks(chunks: Iterable[ReportChunk]) -> bytes:
    return b"".join([chunk.content for chunk in chunks])
