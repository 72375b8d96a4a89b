"""Results that depend on a write or a call, and that are recorded only after it takes effect.

After a crash between the two, the repeat gets another answer, which every attempt then replays. The
attempts agree, but a caller never hears of the work. `solver.recorded_repeats` finds that in three
attempts, however the answer flows. This lint follows the data, so it holds for any number.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import EXISTENCE, DataFlow, Use, is_marked_as_work
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Exists,
    Expression,
    Fresh,
    RowColumn,
)
from retrycheck.model.plain_forms import has_history
from retrycheck.model.steps import (
    Call,
    Delete,
    Insert,
    Let,
    Lock,
    Lookup,
    PrefixRead,
    Read,
    Return,
    Step,
    Transaction,
    Update,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard


def iter_recorded_misses(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    if not footprint.is_request:
        return
    flow = profile.get_data_flow(name)
    sources = _list_recorded_sources(profile, name, profile.get_data_flow)
    for step in footprint.steps:
        if _is_stored_for_result(relations, flow, step) or (
            step in sources and _can_see_own_effect(relations, flow, step)
        ):
            target = get_step_target(step)
            remedy = (
                "Store the result, or the identity of the input, in the transaction of that write, "
                "and return what a read of it finds."
                if isinstance(step, Write | Read | PrefixRead)
                else "Return the same result for a repeat as for a first call."
            )
            reason = (
                f"Its result depends on whether {target} already had its effect, which is recorded "
                "only after that effect. After a crash in between, the repeat finds it, and every "
                f"attempt returns that. {remedy}"
            )
            yield Hazard(name, "records_result", target, reason)


def iter_recorded_callees(profile: ServiceProfile, name: str) -> Iterator[str]:
    """Yield each callee whose result, perhaps that of a repeat, `name` records and passes on."""
    if not profile.footprints[name].callees:
        return
    get_flow = profile.get_normal_profile().get_data_flow
    flow, sources = get_flow(name), _list_recorded_sources(profile, name, get_flow)
    for call in flow.steps:
        if isinstance(call, Call) and call.calls_operation:
            outcome = BindingMember(call.binding or "", "outcome")
            writes = (step for step in flow.steps if isinstance(step, Write))
            users = (write for write in writes if _depends_on_value(flow, write, outcome))
            if call in sources or (not call.bookkeeping and _can_return_rows(flow, users)):
                yield call.target


def iter_deciding_callees(profile: ServiceProfile, name: str) -> Iterator[str]:
    """Yield each callee of which a returned value decides whether `name` does some work.

    A search relates work to the status of the call that was applied, but not to its values.
    """
    if not profile.footprints[name].callees:
        return
    flow = profile.get_normal_profile().get_data_flow(name)
    for work in filter(is_marked_as_work, flow.steps):
        for use in flow.collect_uses(flow.list_conditions(work)):
            call = flow.steps[use.step_index]
            is_callee = isinstance(call, Call) and call.calls_operation and not call.bookkeeping
            if is_callee and use.member != "outcome":
                yield get_step_target(call)


def _list_recorded_sources(
    profile: ServiceProfile, name: str, get_flow: Callable[[str], DataFlow]
) -> list[Step]:
    """Return the steps whose answers decide the result of `name`, if it is `durable`."""
    if not has_history(name, profile.service.tables):
        return []
    flow = get_flow(name)
    returns = (step for step in flow.steps if isinstance(step, Return))
    sources = [source for step in returns for source in flow.list_dependencies(step)]
    # A repeat generates another value, and so asks whether this write has stored an earlier one.
    return sources + [
        step
        for let in sources
        if isinstance(let, Let) and Fresh in map(type, flow.iter_nodes(get_expressions(let)))
        for step in _list_activity_steps(flow, let)
        if isinstance(step, Write) and flow.depends_on(step, let)
    ]


def _list_activity_steps(flow: DataFlow, step: Step) -> list[Step]:
    """Return the steps of the outermost transaction or lock around `step`, if any."""
    blocks = (list(iter_steps(s.steps)) for s in flow.steps if isinstance(s, Transaction | Lock))
    return next((block for block in blocks if step in block), [])


def _is_stored_for_result(relations: Relations, flow: DataFlow, step: Step) -> bool:
    """Tell whether a later transaction stores an answer that a repeat of `step` can change."""
    if not (isinstance(step, Write | Read | Call | Lookup) and step.binding):
        return False
    if isinstance(step, Write):
        is_changed = _can_miss_repeat(flow, step)
        return is_changed and _can_return_rows(flow, _iter_stored_misses(flow, step))
    if isinstance(step, Call):
        external = None if step.calls_operation else relations.externals[step.target]
        if external is None or external.on_duplicate is None:
            return False
        outcome = BindingMember(step.binding, "outcome")
        answers = _Answers(outcome, external.outcomes, external.on_duplicate)
        return _can_return_rows(flow, _iter_stored_answers(flow, step, step, answers))
    kind = Call if isinstance(step, Lookup) else Write
    later = (other for other in flow.steps[step.index :] if isinstance(other, kind))
    effect = next((e for e in later if get_step_target(e) == get_step_target(step)), None)
    if effect is None:
        return False
    is_found_first = isinstance(effect, Update | Delete)
    answers = _Answers(Exists(step.binding), (is_found_first,), not isinstance(effect, Delete))
    return _can_return_rows(flow, _iter_stored_answers(flow, step, effect, answers))


class _Answers(NamedTuple):
    """The values of `variable` before an effect, and in a repeat after it."""

    variable: Expression
    first_values: tuple[Scalar, ...]
    repeat_value: Scalar


def _iter_stored_answers(
    flow: DataFlow, query: Step, effect: Step, answers: _Answers
) -> Iterator[Write]:
    """Yield each write that stores the answer of `query`, or that only a repeat gives its values.

    Exempt is a table that a first attempt writes before `effect`, or in its transaction.
    """
    first = set[int]().union(
        *(collect_reached_steps(flow, {answers.variable: v}, query) for v in answers.first_values)
    )
    repeat = collect_reached_steps(flow, {answers.variable: answers.repeat_value}, query)
    writes = [step for step in flow.steps[query.index :] if isinstance(step, Write)]
    lets = [s for s in flow.steps if isinstance(s, Let) and s.index in repeat - first]
    for write in writes:
        if write.table == getattr(effect, "table", None) or not flow.depends_on(write, query):
            continue
        uses = {use.member for use in _collect_stored_uses(flow, write) if use[0] == query.index}
        # A call or a lookup gives a repeat the same members, apart from these.
        is_stored = bool(uses if isinstance(query, Read) else uses & {EXISTENCE, "outcome"})
        if is_stored and write.index > effect.index and not _commit_together(flow, effect, write):
            yield write
        elif write.index in repeat and (
            write.index not in first or any(flow.depends_on(write, let) for let in lets)
        ):
            earlier = (w for w in writes if w.table == write.table and w.index in first)
            if not any(
                w.index < effect.index or _commit_together(flow, effect, w) for w in earlier
            ):
                yield write


def _commit_together(flow: DataFlow, effect: Step, write: Write) -> bool:
    """A call takes effect at once, also inside a transaction."""
    return isinstance(effect, Write) and flow.share_transaction(effect, write)


def _collect_stored_uses(flow: DataFlow, write: Write) -> set[Use]:
    inserted = write.values.values() if isinstance(write, Insert) else ()
    return flow.collect_uses((*inserted, *get_assignments(write).values()))


def _can_see_own_effect(relations: Relations, flow: DataFlow, step: Step) -> bool:
    """Tell whether the answer of `step` can differ because its activity has run before."""
    if isinstance(step, Write):
        return _can_miss_repeat(flow, step)
    if isinstance(step, Call):
        return not step.calls_operation and bool(relations.externals[step.target].on_duplicate)
    if not isinstance(step, Read | PrefixRead | Lookup):
        return False
    return any(
        isinstance(other, Write | Call)
        and other.index > step.index
        and get_step_target(other) == get_step_target(step)
        for other in _list_activity_steps(flow, step)
    )


def _depends_on_value(flow: DataFlow, step: Step, value: Expression) -> bool:
    return value in flow.iter_nodes((*get_expressions(step), *flow.list_conditions(step)))


def _can_miss_repeat(flow: DataFlow, write: Write) -> bool:
    if isinstance(write, Insert | Delete):
        return True
    tested = flow.iter_nodes([write.where] if write.where else [])
    return not set(map(RowColumn, get_assignments(write))).isdisjoint(tested)


def _iter_stored_misses(flow: DataFlow, write: Write) -> Iterator[Write]:
    """Yield each write of a later transaction that a miss leads to, or gives another value."""
    match = Binding(write.binding or "")
    for step in flow.steps[write.index + 1 :]:
        if not isinstance(step, Write) or flow.share_transaction(write, step):
            continue
        if flow.depends_on(step, write):
            after_miss, after_match = (
                collect_reached_steps(flow, {match: value}, write) for value in (False, True)
            )
            only_missed = [flow.steps[index] for index in after_miss - after_match]
            # A second write to the same table takes over a claim, and records no result.
            if step.index in after_miss and (
                match in flow.iter_nodes(get_expressions(step))
                or (step in only_missed and step.table != write.table)
                or any(isinstance(s, Let) and flow.depends_on(step, s) for s in only_missed)
            ):
                yield step


def _can_return_rows(flow: DataFlow, writes: Iterable[Write]) -> bool:
    """Tell whether a `return` depends on a read of the table of one of `writes`."""
    tables = {write.table for write in writes}
    return any(
        isinstance(read, Read) and read.table in tables
        for step in (flow.steps if tables else ())
        if isinstance(step, Return)
        for read in flow.list_dependencies(step)
    )
