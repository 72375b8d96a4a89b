"""Work that rests on a row, although the insert of that row has met another input's."""

from collections.abc import Iterable, Iterator
from itertools import product

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import can_reach_end
from retrycheck.analysis.reachability import collect_reached_steps, collect_statuses
from retrycheck.lints.attempts import map_literals
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    Fresh,
    InputField,
)
from retrycheck.model.steps import (
    Insert,
    Publish,
    Read,
    Return,
    Step,
    TableStatement,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard


def iter_unwritten_rows(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """An operation that writes the row again can insert it only to ensure that it exists."""
    steps = [s for s in profile.footprints[name].steps if can_do_work(s, relations.externals)]
    for insert in (step for step in steps if isinstance(step, Insert)):
        others = [step for step in steps if isinstance(step, Write) and step is not insert]
        if len(steps) > 1 and not any(step.table == insert.table for step in others):
            yield from _iter_work_without_row(profile, name, insert, steps)


def _iter_work_without_row(
    profile: ServiceProfile, name: str, insert: Insert, steps: list[Step]
) -> Iterator[Hazard]:
    messages = [step for step in steps if isinstance(step, Publish) and not step.compensates]
    can_conflict = insert.on_conflict != "update" and profile.service.tables[insert.table].unique
    if insert.required or not (
        can_conflict and collect_shareable_fields(profile, name, insert.key)
    ):
        return
    flow = profile.get_data_flow(name)
    stored = {flow.resolve_binding(value) for value in insert.values.values()}
    stored -= {flow.resolve_binding(part) for part in insert.key}
    yield from _iter_untested_owners(profile, name, insert, steps)
    for message in messages:
        sent = stored.intersection(map(flow.resolve_binding, message.values.values()))
        if any(
            not isinstance(expression, Constant | Fresh) for expression in sent
        ) and _is_sent_after_conflict(flow, insert, message):
            reason = (
                f"If another input has inserted its row of {insert.table}, it still publishes "
                f"{message.topic}, with values that the row does not have. Publish only if the "
                "insert succeeded, or what a `read` of that row returns. If the message does not "
                "need the row, mark the insert `bookkeeping`."
            )
            yield Hazard(name, "owns_marks", message.topic, reason)


def _iter_untested_owners(
    profile: ServiceProfile, name: str, insert: Insert, work: list[Step]
) -> Iterator[Hazard]:
    """The loser of a claim reads the row, never asks whose it is, and does the winner's work."""
    flow, identity = profile.get_data_flow(name), profile.service.operations[name].input.identity
    owners = {c for c, v in insert.values.items() if flow.collect_fields([v]) & set(identity)}
    reads = [
        s for s in flow.steps[insert.index :] if isinstance(s, Read) and s.table == insert.table
    ]
    uses = flow.collect_uses(e for step in flow.steps for e in get_expressions(step))
    if not (owners and reads) or any(use.member in owners for use in uses):
        return
    known: dict[Expression, Scalar] = {Exists(each.binding or ""): True for each in reads}
    for read, (column, value) in product(reads, map_literals(insert.values).items()):
        known[BindingMember(read.binding or "", column)] = value
    reached = collect_reached_steps(flow, known | {Binding(insert.binding or ""): False}, insert)
    handler = insert.on_error
    can_continue = insert.on_conflict == "ignore" or (handler and can_reach_end(handler))
    later = [step for step in work if step.index > insert.index and step.index in reached]
    for target in map(get_step_target, later if can_continue else ()):
        reason = (
            f"If another input has inserted its row of {insert.table}, it takes that row for its "
            f"own, and does its work on {target} too. Compare {', '.join(sorted(owners))} with the "
            "input after the read. If the work needs no row, mark the insert `bookkeeping`."
        )
        yield Hazard(name, "repeats_test", target, reason)


def collect_shareable_fields(
    profile: ServiceProfile, name: str, key: Iterable[Expression]
) -> set[str]:
    """Return the fields of `key` if two inputs that are no duplicates can share it, or none."""
    operation, flow = profile.service.operations[name], profile.get_data_flow(name)
    parts = [flow.resolve_value(part) for part in key]
    fields = {part.name for part in parts if isinstance(part, InputField)}
    requirement = operation.requirements.get("idempotency")
    is_shareable = (
        None not in parts
        and not fields.issuperset(operation.input.identity)
        and not (requirement and fields.issuperset(requirement.key))
        and all(operation.input.fields[field].kind != "unique" for field in fields)
    )
    return fields if is_shareable else set()


def _is_sent_after_conflict(flow: DataFlow, insert: Insert, message: Publish) -> bool:
    """Tell whether an attempt can return with `message` sent, although `insert` met a conflict."""
    if not flow.can_both_run(insert, message) or any(
        isinstance(step, TableStatement) and step.table == insert.table
        for step in flow.list_dependencies(message)
    ):
        return False
    is_buffered = message.outbox is not None and flow.share_transaction(insert, message)
    if insert.on_conflict == "fail":
        return not is_buffered and any(
            getattr(step, "on_error", None) is not None and insert in iter_steps((step,))
            for step in flow.steps
        )
    reached = collect_reached_steps(flow, {Binding(insert.binding or ""): False}, insert)
    rollbacks = {s.index for s in flow.steps if isinstance(s, Return) and s.rollback}
    return bool(collect_statuses(flow, reached - rollbacks if is_buffered else reached))
