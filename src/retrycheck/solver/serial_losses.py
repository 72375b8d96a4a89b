"""Finds lost and surplus work that totals hide, by comparing serial runs (docs/serial-runs.md)."""

from collections.abc import Iterator
from itertools import product

from retrycheck.model.steps import Call, Delete, Insert, Publish, Write
from retrycheck.model.targets import get_qualified_target
from retrycheck.plan.slices import Slice
from retrycheck.semantics.bounds.input_lists import InputList
from retrycheck.semantics.losses.candidates import Candidates, Sweeper, has_arithmetic
from retrycheck.semantics.losses.serial_slices import create_serial_slice
from retrycheck.semantics.losses.shared_marks import Rival
from retrycheck.semantics.properties.findings import get_step_target
from retrycheck.semantics.properties.labels import create_work_label
from retrycheck.solver.activities import Activity
from retrycheck.solver.serial_runs import Output, SerialRuns, list_outputs
from retrycheck.symbolic.errors import UndecidedError
from retrycheck.symbolic.terms import FALSE, TRUE, Term
from retrycheck.symbolic.values import NamedValues

_OWN, _OTHER = 0, 1
_RELATION_TEXTS = {
    "same message": "for the same message",
    "sender": "when it sends this input",
    "callee": "when this operation calls it",
    "same row": "for the same polled row",
    "same key": "for another input with the same key",
}


def describe_serial_loss(slice_: Slice, candidates: Candidates) -> str | None:
    """Return why `slice_` must not be proven, if one of its `candidates` is confirmed."""
    try:
        return next(filter(None, _iter_reasons(create_serial_slice(slice_), candidates)), None)
    except UndecidedError as error:
        return f"Its runs with and without a retry or a peer cannot be compared, as {error}."


def _iter_reasons(slice_: Slice, candidates: Candidates) -> Iterator[str | None]:
    if candidates.can_erase_value:
        yield _describe_erased_value(slice_)
    for sweeper in candidates.sweepers:
        yield _describe_erased_job(slice_, sweeper)
    for rival in candidates.rivals:
        yield _describe_shared_mark(slice_, rival)
    for peer, pairs in candidates.twin_steps:
        yield _describe_twin_work(slice_, peer, pairs)


def _list_work(*activities: Activity) -> list[Output]:
    return [each for one in activities for each in list_outputs(one) if not each.step.bookkeeping]


def _has_finished(activity: Activity) -> Term:
    """Return whether the attempt returns, without `rejected` or `abandoned`."""
    returns = (r for r in activity.run.returns if not (r.step.rejected or r.step.abandoned))
    return activity.run.terms.disjoin(*[each.condition for each in returns])


def _is_missing(runs: SerialRuns, work: Output, outputs: list[Output]) -> Term:
    """Return whether `work` is done, and none of `outputs` stands for it."""
    terms = runs.terms
    matches = [terms.conjoin(each.is_executed, runs.equate_outputs(work, each)) for each in outputs]
    return terms.conjoin(work.is_work, -terms.disjoin(*matches))


def _has_work_on(runs: SerialRuns, work: Output, outputs: list[Output]) -> Term:
    target = get_qualified_target(work.step)
    return runs.terms.disjoin(
        *[each.is_executed for each in outputs if get_qualified_target(each.step) == target]
    )


def _describe_erased_value(slice_: Slice) -> str | None:
    """Compare one attempt with one that crashes and its retry."""
    runs = SerialRuns(slice_, InputList((slice_.operation.name,), (0,)))
    (single,), (crashed, retry) = runs.add_run([_OWN]), runs.add_run([_OWN, _OWN], can_crash=True)
    terms, retried, outputs = runs.terms, _list_work(retry), _list_work(crashed, retry)
    for work in _list_work(single):
        reason = _describe_other_values("a retry", work)
        runs.add_case(reason, _is_missing(runs, work, outputs), _has_work_on(runs, work, retried))
    # A sum that is added twice changes the later values too, and is a finding of idempotency.
    repeats = (
        terms.conjoin(first.is_work, second.is_work)
        for first, second in product(_list_work(crashed), retried)
        if first.step is second.step and has_arithmetic(first.step)
    )
    return runs.find_case(_has_finished(single), _has_finished(retry), -terms.disjoin(*repeats))


def _describe_erased_job(slice_: Slice, sweeper: Sweeper) -> str | None:
    """Compare one attempt with one that crashes, and whose row `sweeper` then selects."""
    runs = SerialRuns(slice_, InputList((slice_.operation.name, sweeper.operation), (0, 1)))
    (single,), (crashed, poll) = runs.add_run([_OWN]), runs.add_run([_OWN, _OTHER], can_crash=True)
    terms, selection = runs.terms, poll.run.statements[0]
    for work in (each for each in _list_work(single) if each.step.index in sweeper.step_indexes):
        label = create_work_label(work.step)
        twins = [each for each in _list_work(poll) if create_work_label(each.step) == label]
        # Another key is a finding of idempotency.
        outputs = _list_work(crashed) + [each._replace(key=work.key) for each in twins]
        reason = _describe_other_values(sweeper.operation, work)
        runs.add_case(reason, _is_missing(runs, work, outputs), _has_work_on(runs, work, twins))
    is_own_row = (
        terms.conjoin(each.is_work, terms.equate_keys(each.key, selection.key))
        for each in list_outputs(crashed)
        if isinstance(each.step, Write) and each.step.table == selection.step.table
    )
    return runs.find_case(_has_finished(single), _has_finished(poll), terms.disjoin(*is_own_row))


def _describe_other_values(reader: str, work: Output) -> str:
    return (
        f"After a crash, {reader} reads what the first attempt has overwritten or deleted, and so "
        f"its step on {get_step_target(work.step)} has another key or other values than without "
        "the crash. Commit that write together with the step, or store the values under the "
        "input's identity and read them back."
    )


def _describe_shared_mark(slice_: Slice, rival: Rival) -> str | None:
    """Compare one attempt alone with one that follows an attempt of `rival`."""
    names = (slice_.operation.name, rival.operation)
    runs = SerialRuns(slice_, InputList(names, (0, int(rival.relation != "same message"))))
    (single,), (peer, second) = runs.add_run([_OWN]), runs.add_run([_OTHER, _OWN])
    terms, second_work, outputs = runs.terms, _list_work(second), _list_work(peer, second)
    is_idle = -terms.disjoin(*[each.is_work for each in second_work])
    is_same_kind = rival.relation == "same key" and rival.operation == slice_.operation.name
    marks = list(_iter_met_marks(runs, rival, single, peer, second))
    for work in _list_work(single):
        is_lost = _is_missing(runs, work, outputs)
        if is_same_kind:
            is_lost = terms.conjoin(is_lost, -_has_work_on(runs, work, outputs))
        is_skipped = -terms.disjoin(*[e.is_executed for e in second_work if e.step is work.step])
        for mark, is_met in marks:
            # Otherwise the row can be one that either operation creates if it is absent.
            is_inbox = mark.bookkeeping or not isinstance(mark, Insert)
            runs.add_case(
                _describe_mark(rival, mark, work),
                is_met,
                is_lost,
                TRUE if isinstance(mark, Delete) else is_skipped,
                TRUE if is_inbox and rival.relation != "same key" else is_idle,
            )
    is_related = _relate_inputs(runs, rival, single, peer)
    return runs.find_case(*map(_has_finished, (single, peer, second)), is_related)


def _describe_mark(rival: Rival, mark: Write, work: Output) -> str:
    relation, target = _RELATION_TEXTS[rival.relation], get_step_target(work.step)
    if isinstance(mark, Delete):
        return (
            f"{rival.operation} deletes a row of {mark.table} {relation}, so it can run first, and "
            f"this operation then lacks that row for its work on {target}. Delete the row after "
            "both have finished, or give each operation a row of its own."
        )
    return (
        f"{rival.operation} writes the same row of {mark.table} {relation}, so this operation can "
        f"take its input for a duplicate and skip its work on {target}. Give each kind of work its "
        "own mark: add a literal to the key, or use another column or table."
    ) + " If only the first input is meant to win, store a literal that names it." * (
        rival.relation in ("same key", "same row")
    )


def _iter_met_marks(
    runs: SerialRuns, rival: Rival, single: Activity, peer: Activity, second: Activity
) -> Iterator[tuple[Write, Term]]:
    """Yield each mark of `peer`, and whether `second` meets it, as `single` would write it."""
    terms, own_marks = runs.terms, {each.step.index: each for each in list_outputs(single)}
    statements = [*second.run.statements, *(each.read for each in second.run.prefix_reads)]
    for index, other in product(dict(rival.marks), list_outputs(peer)):
        if not isinstance(other.step, Write) or (index, other.step.index) not in rival.marks:
            continue
        accesses = [
            terms.conjoin(e.event.condition, terms.equate_keys(e.key, other.key[: len(e.key)]))
            for e in statements
            if e.step.table == other.step.table
        ]
        conditions = [other.is_work, terms.disjoin(*accesses)]
        if own := own_marks.get(index):
            conditions += own.is_work, terms.equate_keys(own.key, other.key)
            if not (isinstance(own.step, Insert) and isinstance(other.step, Insert)):
                conditions.append(runs.equate_outputs(own, other))
        yield other.step, terms.conjoin(*conditions)


def _relate_inputs(runs: SerialRuns, rival: Rival, single: Activity, peer: Activity) -> Term:
    terms, fields = runs.terms, runs.scenario.fields
    if rival.relation == "sender":
        return _is_sent(runs, peer, single)
    if rival.relation == "callee":
        return _is_sent(runs, single, peer)
    if rival.relation == "same row":
        # A poller that waits for a deadline is meant to take the row from the other.
        is_late = [
            terms.conjoin(each.is_evaluated, each.is_expired)
            for each in (*single.run.expirations, *peer.run.expirations)
        ]
        is_same_row = terms.equate_named(fields[_OWN], fields[_OTHER])
        return terms.conjoin(is_same_row, -terms.disjoin(*is_late))
    # Two handlers may be meant to do the same work, so their data is equal wherever it can be.
    own, other = single.run.operation, peer.run.operation
    if own is other or rival.relation != "same key":
        return TRUE
    return terms.conjoin(
        *[
            terms.equate_values(fields[_OWN][name], fields[_OTHER][name])
            for name, type_ in own.input.fields.items()
            if type_ == other.input.fields.get(name) and type_.kind in ("string", "int")
            if own.topic is None or own.topic != other.topic or name not in own.input.identity
        ]
    )


def _is_sent(runs: SerialRuns, sender: Activity, receiver: Activity) -> Term:
    """Return whether `sender` sends the input of `receiver`, with a new string if generated."""
    terms, operation = runs.terms, receiver.run.operation
    fields, known = (runs.scenario.fields[each.input_index] for each in (receiver, sender))

    def has_fields(values: NamedValues) -> Term:
        conditions = []
        for name in sorted(fields.keys() & values.keys()):
            is_known = [terms.equate_values(fields[name], each) for each in known.values()]
            is_new = terms.conjoin(runs.is_generated(values[name]), -terms.disjoin(*is_known))
            conditions.append(
                terms.disjoin(terms.equate_values(fields[name], values[name]), is_new)
            )
        return terms.conjoin(*conditions)

    return terms.disjoin(
        *[
            terms.conjoin(each.is_executed, has_fields(each.values))
            for each in list_outputs(sender)
            if (isinstance(each.step, Publish) and each.step.topic == operation.topic)
            or (isinstance(each.step, Call) and each.step.target == operation.name)
        ]
    )


def _describe_twin_work(slice_: Slice, peer: str, pairs: tuple[tuple[int, int], ...]) -> str | None:
    """Compare the two orders of two inputs with a run in which the first one is repeated last."""
    runs = SerialRuns(slice_, InputList((slice_.operation.name, peer), (0, 1)))
    own_first, peer_first = runs.add_run([_OWN, _OTHER]), runs.add_run([_OTHER, _OWN])
    _, between, repeated = runs.add_run([_OWN, _OTHER, _OWN], can_crash=True)
    terms = runs.terms
    orders = ((repeated, between), own_first, peer_first[::-1])
    work = [[{e.step.index: e for e in _list_work(one)} for one in order] for order in orders]
    for own, twin in pairs:
        in_repeat, *in_orders = (
            terms.conjoin(own_work[own].is_work, peer_work[twin].is_work)
            if own in own_work and twin in peer_work
            else FALSE
            for own_work, peer_work in work
        )
        if in_repeat != FALSE:
            reason = (
                f"If an input is repeated after one of {peer}, both do work on "
                f"{get_step_target(work[0][0][own].step)}, although only one does in either order "
                "without the repeat. Give both steps the same key, or claim that work in one row."
            )
            runs.add_case(reason, in_repeat, -terms.disjoin(*in_orders))
    return runs.find_case(*[each.run.is_returned for each in (*own_first, *peer_first)])
