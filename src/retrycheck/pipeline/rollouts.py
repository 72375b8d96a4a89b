"""Checks an edit against its base, by further runs of the pipeline that checked the edit."""

from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from retrycheck.model.loader import LoadedModel
from retrycheck.report.build import RenderedReport
from retrycheck.report.chunks import create_chunk
from retrycheck.report.header import END_OF_HEADER, START_OF_ROLLOUT
from retrycheck.report.reading import LazyReport, get_operation_name
from retrycheck.rollout.checks import RolloutCheck, is_final, is_proven
from retrycheck.schema.options import RunOptions
from retrycheck.schema.report import Rollout

RunModel = Callable[[LoadedModel], Awaitable[RenderedReport]]


async def check_rollout(
    run_model: RunModel,
    base: LoadedModel,
    edit: LoadedModel,
    options: RunOptions,
    report: RenderedReport,
    base_report: RenderedReport | None = None,
) -> Rollout | None:
    """`report` is that of `edit`. Without `base_report`, the base runs if an issue stays open."""
    check = RolloutCheck(base, edit, options)
    if check.mixed is None:
        return check.build_rollout()

    async def open_base_report() -> LazyReport:
        return _open_report(base_report or await run_model(base))

    new, old = _open_report(report), None
    if disproven_ids := check.list_disproven_ids(new):
        old = await open_base_report()
        if any(_is_proven_in(old, obligation_id) for obligation_id in disproven_ids):
            # The gate fails for the edit alone, and its answer does not wait for further findings.
            return check.build_rollout()
    mixed = _open_report(await run_model(check.mixed))
    if is_proven(rollout := check.build_rollout((mixed, new))):
        return rollout
    return check.build_rollout((mixed, new, old or await open_base_report()))


def _open_report(report: RenderedReport) -> LazyReport:
    return LazyReport(report.join_chunks())


def _is_proven_in(report: LazyReport, obligation_id: str) -> bool:
    obligation = report.find_obligations(get_operation_name(obligation_id)).get(obligation_id)
    return obligation is not None and obligation.verdict == "proven"


def add_rollout(report: RenderedReport, rollout: Rollout | None) -> RenderedReport:
    """Add a chunk, which only a comparison reads."""
    if rollout is None:
        return report
    chunks = list(report.chunks)
    index = next(i for i, chunk in enumerate(chunks) if END_OF_HEADER in chunk.content)
    start, separator, end = chunks[index].content.partition(END_OF_HEADER)
    contents = start, START_OF_ROLLOUT + msgspec.json.encode(rollout), separator + end
    chunks[index : index + 1] = map(create_chunk, filter(None, contents))
    return replace(
        report, chunks=tuple(chunks), is_complete=report.is_complete and is_final(rollout)
    )
