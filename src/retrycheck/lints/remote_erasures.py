"""Values that a retry cannot read again, where a callee does the read or the write."""

from collections.abc import Iterator, Mapping

from retrycheck.analysis.cell_accesses import AccessAnalysis, Cell
from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import Use
from retrycheck.lints.chains import Chains
from retrycheck.model.declarations import External
from retrycheck.model.expressions import Expression
from retrycheck.model.steps import Call, Publish, Return, Step, Write, get_expressions
from retrycheck.model.targets import get_qualified_target
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard

_REMEDY = "or store the value under the input's identity and read it back."


def iter_erasures(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    profiles, externals = chains.relations.profiles, chains.relations.externals
    if profile.footprints[name].callee_values:
        yield from _iter_erased_results(
            profiles, externals, chains.get_preconditions(name).analysis
        )
    if chains.has_remote_read(name):
        yield from _iter_erased_cells(externals, chains.get_preconditions(name).analysis)


def _iter_erased_cells(
    externals: Mapping[str, External], analysis: AccessAnalysis
) -> Iterator[Hazard]:
    """The serial runs of the operation's slice cover the cases in which neither step is a call."""
    flow, times = analysis.flow, map_effect_times(analysis.operation)
    for work, use in _iter_sent_uses(externals, analysis):
        reader, cells = flow.steps[use.step_index], analysis.list_cells(use)
        # A retry that tests the erased cell may skip `work`, which the totals show.
        tested = analysis.collect_cells(flow.list_conditions(work))
        for eraser in flow.steps[reader.index + 1 : work.index] if cells else ():
            has_call = isinstance(reader, Call) or isinstance(eraser, Call)
            is_earlier = times[eraser.index] < times[work.index]
            if not (has_call and is_earlier and flow.can_both_run(eraser, work)):
                continue
            for cell in (e for e in cells if e not in tested and _can_erase(analysis, eraser, e)):
                target = get_qualified_target(work)[1]
                reason = (
                    f"It changes {cell.table} after reading it and before its step on {target} "
                    "uses what it read, so a retry after a crash uses another value. Do that step "
                    f"first, {_REMEDY}"
                )
                yield Hazard(analysis.operation.name, "keeps_values", target, reason)


def _iter_erased_results(
    profiles: Mapping[str, ServiceProfile],
    externals: Mapping[str, External],
    analysis: AccessAnalysis,
) -> Iterator[Hazard]:
    """A callee returns what it then overwrites, and later work uses that result."""
    for work, use in _iter_sent_uses(externals, analysis):
        call = analysis.flow.steps[use.step_index]
        if not (isinstance(call, Call) and call.calls_operation):
            continue
        if _erases_member(profiles, call.target, use.member, frozenset()):
            target = get_qualified_target(work)[1]
            reason = (
                f"{call.target} overwrites what it returns as {use.member}, so a retry after "
                f"a crash gets another value for its step on {target}. Let the callee store "
                "that value under the request's identity, and return it for a repeat."
            )
            yield Hazard(analysis.operation.name, "keeps_values", target, reason)


def _iter_sent_uses(
    externals: Mapping[str, External], analysis: AccessAnalysis
) -> Iterator[tuple[Write | Publish | Call, Use]]:
    for step in analysis.flow.steps:
        if isinstance(step, Write | Publish | Call) and can_do_work(step, externals):
            sent = (e for e in get_expressions(step) if e is not getattr(step, "where", None))
            yield from ((step, use) for use in sorted(analysis.flow.collect_uses(sent)))


def _can_erase(analysis: AccessAnalysis, step: Step, cell: Cell) -> bool:
    """A `bookkeeping` counter may give each attempt a number of its own."""
    kinds = ("set",) if getattr(step, "bookkeeping", False) else ("set", "increment")
    return any(
        write.kind in kinds
        and (write.cell.table, write.cell.column) == (cell.table, cell.column)
        and all(a == b or None in (a, b) for a, b in zip(write.cell.key, cell.key, strict=False))
        for write in analysis.iter_writes(step)
    )


def _erases_member(
    profiles: Mapping[str, ServiceProfile], name: str, member: str, callers: frozenset[str]
) -> bool:
    """Tell whether each `return` that takes `member` from a row or a callee has lost that since."""
    profile = profiles[get_service_name(name)]
    flow = profile.get_data_flow(name)
    callee = AccessAnalysis(profile.service.operations[name], flow, profile.service.tables, {})

    def is_forwarded(value: Expression) -> bool:
        return any(
            isinstance(call := flow.steps[use.step_index], Call)
            and call.calls_operation
            and call.target not in callers
            and _erases_member(profiles, call.target, use.member, callers | {name})
            for use in flow.collect_uses([value])
        )

    def is_erased(step: Return, value: Expression) -> bool:
        return is_forwarded(value) or any(
            _can_erase(callee, eraser, cell)
            for use in flow.collect_uses([value])
            for eraser in flow.steps[use.step_index + 1 : step.index]
            if flow.can_both_run(eraser, step)
            for cell in callee.list_cells(use)
        )

    returns = [
        (step, step.values[member])
        for step in flow.steps
        if isinstance(step, Return) and not step.rejected and member in step.values
        if callee.collect_cells([step.values[member]]) or is_forwarded(step.values[member])
    ]
    return bool(returns) and all(is_erased(*each) for each in returns)
