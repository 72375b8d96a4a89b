"""Sends that an input loses because the input of a later stage has overtaken it."""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work, memoize_by_flow
from retrycheck.analysis.reachability import collect_reached_steps, decide_condition
from retrycheck.lints.overtaken_messages import check_early_inputs, iter_transitions
from retrycheck.model.expressions import Binding, BindingMember, Expression, RowColumn
from retrycheck.model.steps import (
    Call,
    Fail,
    Insert,
    Publish,
    Read,
    Return,
    Step,
    Update,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard


def iter_skipped_stages(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    for update, column, status in iter_transitions(profile, name):
        flow = profile.get_data_flow(name)
        for peer, source, final in _iter_later_stages(profile, name, update, column, status):
            owed, reached = (_list_effects(flow, update.table, column, e) for e in (source, final))
            if update not in owed or update in reached or any(s not in owed for s in reached):
                continue
            jobs = {each.poll.table for each in profile.pollers.values() if each.poll}
            sends = [s for s in owed if isinstance(s, Call | Publish)]
            inserts = [s for s in owed if isinstance(s, Insert) and s.table in jobs]
            for step in (s for s in (*sends, *inserts) if s not in reached):
                if not can_do_work(step, relations.externals):
                    continue
                target = get_step_target(step)
                reason = (
                    f"An early input of {peer} moves {update.table}.{column} from {source} past "
                    f"{status} to {final}, and this operation then skips its work on {target}. Do "
                    "that work in either state, or return with `abandoned` if it is then needless."
                )
                yield check_early_inputs(
                    relations, peer, Hazard(name, "owns_marks", target, reason)
                )


def _iter_later_stages(
    profile: ServiceProfile, name: str, update: Update, column: str, status: Scalar
) -> Iterator[tuple[str, Scalar, Scalar]]:
    """Yield a peer, a value on which it has the same effects as on `status`, and its own value."""
    table, operations = update.table, profile.service.operations
    for peer in sorted({writer for writer, _ in profile.table_writers[table]}):
        if operations[peer].topic == operations[name].topic:
            continue
        for other, other_column, final in iter_transitions(profile, peer):
            if (other.table, other_column) != (table, column) or final == status:
                continue
            flow = profile.get_data_flow(peer)
            effects = _list_effects(flow, table, column, status)
            sources = profile.list_column_values(table, column)
            for source in sources if other in effects else ():
                is_equal = _list_effects(flow, table, column, source) == effects
                if is_equal and source not in (status, final):
                    yield peer, source, final


@memoize_by_flow
def _list_effects(flow: DataFlow, table: str, column: str, value: Scalar) -> list[Step]:
    """Return the work and the refusals that an attempt can reach if `column` holds `value`."""
    known: dict[Expression, Scalar] = {}
    misses = set[int]()
    for step in flow.steps:
        if isinstance(step, Read) and step.table == table:
            known[BindingMember(step.binding or "", column)] = value
        elif isinstance(step, Update) and step.table == table and step.where:
            row = {**known, RowColumn(column): value}
            if (is_matched := decide_condition(flow, step.where, row)) is not None:
                known[Binding(step.binding or "")] = is_matched
                misses.update(() if is_matched else (step.index,))
    reached = collect_reached_steps(flow, known) - misses
    return [
        step
        for step in flow.steps
        if step.index in reached
        if is_marked_as_work(step)
        or isinstance(step, Fail)
        or (isinstance(step, Return) and step.abandoned)
    ]
