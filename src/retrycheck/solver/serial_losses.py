"""Finds lost and surplus work that totals hide, by comparing serial runs.

A total omits most values and the work of peers, so it misses a retry that pays 0, or two
subscribers that share an inbox row. The compared runs have no overlap, at most two inputs and one
crash. They share their fields, outcomes, results and values of `expired()`, and start from later
rows. `A` is an attempt of the checked input, `B` one of another input, and `A!` one that can crash.
A difference gives unknown.

- `A! A` against `A`: the retry does a step's work with another key or other values.
- `A! B` against `A`: a poller of the row does that work with other values.
- `A! B A` against `A`: work is missing since `B` has cleared what `A` reads.
- `B A! A` against `B A`: a target gets no work since a `lookup` finds the call of `B`.
- `B A` against `A`: `A` skips work because of a mark, a call fault or a lagging read of `B`.
- `A! B A` against `A B` and `B A`: the repeat and `B` both do work, which they do in neither order.

Any two generated values count as equal, and the answer of a query stands for the values of its
request.
"""

from collections.abc import Iterator
from functools import cache
from itertools import chain, product
from typing import Literal, NamedTuple

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.analysis.footprints import get_key
from retrycheck.lints.losses.candidates import (
    Candidates,
    Sweeper,
    has_arithmetic,
    reports_duplicates,
)
from retrycheck.lints.losses.serial_slices import create_serial_slice
from retrycheck.lints.losses.shared_marks import ConflictingOperation, erases_read
from retrycheck.lints.remote_marks import is_guarded_by
from retrycheck.model.expressions import Fresh
from retrycheck.model.steps import (
    Call,
    Delete,
    Insert,
    Publish,
    Update,
    Write,
    get_expressions,
    iter_steps,
)
from retrycheck.model.targets import get_qualified_target
from retrycheck.semantics.bounds.input_lists import InputList
from retrycheck.semantics.properties.findings import get_step_target
from retrycheck.semantics.properties.labels import create_work_label
from retrycheck.slices.slices import Slice
from retrycheck.solver.activities import Activity, is_read_only
from retrycheck.solver.coarse_keys import describe_coarse_key
from retrycheck.solver.intermediate_states import (
    describe_abandoned_input,
    describe_unfinished_sender,
)
from retrycheck.solver.recorded_repeats import iter_recorded_repeats
from retrycheck.solver.repeated_reads import describe_repeated_read
from retrycheck.solver.serial_runs import (
    Output,
    SerialRuns,
    describe_ensured_row,
    has_finished,
    has_work_on,
    is_sent,
    is_work_missing,
    list_outputs,
    list_reactions,
    list_work,
)
from retrycheck.symbolic.errors import UndecidedError
from retrycheck.symbolic.terms import FALSE, TRUE, Term
from retrycheck.symbolic.values import NULL

_RowConflictKind = Literal["mark", "status", "erasure"]

_OWN, _OTHER = 0, 1
_RELATION_TEXTS = {
    "same message": "for the same message",
    "sender": "when it sends this input",
    "callee": "when this operation calls it",
    "same row": "for the same polled row",
    "same key": "for another input with the same key",
}


class _RowConflict(NamedTuple):
    """If `is_met`, the checked input accesses what a peer's `mark` has written or erased."""

    mark: Output
    kind: _RowConflictKind
    is_met: Term


def describe_serial_loss(slice_: Slice, candidates: Candidates) -> str | None:
    """Return why `slice_` must not be proven, if one of its `candidates` is confirmed."""
    try:
        reasons = chain(
            _iter_reasons(create_serial_slice(slice_), candidates),
            iter_recorded_repeats(slice_) if candidates.can_record_repeat else (),
            (describe_coarse_key(slice_, key) for key in candidates.coarse_keys),
            (describe_abandoned_input(slice_, name) for name in candidates.abandoning_operations),
            (describe_unfinished_sender(slice_, name) for name in candidates.unfinished_senders),
        )
        return next(filter(None, reasons), None)
    except UndecidedError as error:
        return f"Its runs with and without a retry or a peer cannot be compared, as {error}."


def _iter_reasons(slice_: Slice, candidates: Candidates) -> Iterator[str | None]:
    if candidates.insert_pairs:
        yield _describe_own_conflict(slice_, candidates.insert_pairs)
    if candidates.can_erase_value:
        yield _describe_erased_value(slice_)
    for sweeper in candidates.sweepers:
        yield _describe_erased_job(slice_, sweeper)
    for contender in candidates.contenders:
        yield _describe_shared_mark(slice_, contender)
    for name in candidates.erasers:
        yield _describe_erasing_peer(slice_, name)
    for name in candidates.earlier_callers:
        yield _describe_loss_after_call(slice_, name)
    for name, reads in candidates.repeated_reads:
        yield describe_repeated_read(slice_, name, reads)
    for name, pairs in candidates.twin_steps:
        topics = {peer.topic for peer in slice_.peers if peer.name == name}
        can_share_message = slice_.operation.topic in topics - {None}
        for message_index in (1, 0)[: 1 + can_share_message]:
            inputs = InputList((slice_.operation.name, name), (0, message_index))
            yield _describe_twin_work(slice_, inputs, pairs)


def _list_work_with_queries(activity: Activity) -> list[Output]:
    """The answer of a query stands for the values of its request, as each run has its own."""
    run, flow = activity.run, get_data_flow(activity.run.operation)
    queries = [send for send in run.sends if is_read_only(send) or send.step.bookkeeping]
    outputs = []
    for work in list_work(activity):
        indexes = {use.step_index for use in flow.collect_uses(get_expressions(work.step))}
        arguments = {
            f"{name} of step {query.step.index}": run.terms.select_value(
                query.event.condition, value, NULL
            )
            for query in queries
            if query.step.index in indexes and isinstance(work.step, Call | Publish)
            for name, value in query.values.items()
        }
        outputs.append(work._replace(values={**work.values, **arguments}))
    return outputs


def _describe_own_conflict(slice_: Slice, pairs: tuple[tuple[int, int], ...]) -> str | None:
    """Find a first attempt without faults that fails on a row which it has inserted itself."""
    runs = SerialRuns(slice_, InputList((slice_.operation.name,), (0,)))
    (single,) = runs.add_run([_OWN])
    statements = {statement.step.index: statement for statement in single.run.statements}
    for indexes in filter(set(statements).issuperset, pairs):
        first, second = (statements[index] for index in indexes)
        reason = (
            f"Two inserts of one attempt can name the same row of {first.step.table}, so every "
            "attempt fails on the second. Give that one `on_conflict: ignore`, or test that the "
            "keys differ."
        )
        is_refused = runs.terms.conjoin(second.event.condition, second.has_key, -second.is_done)
        is_same_row = runs.terms.equate_keys(first.key, second.key)
        runs.add_case(reason, first.is_done, first.is_inserted, is_refused, is_same_row)
    return runs.find_case(single.run.is_failed)


def _describe_erased_value(slice_: Slice) -> str | None:
    """Compare one attempt with one that crashes and its retry."""
    runs = SerialRuns(slice_, InputList((slice_.operation.name,), (0,)))
    (single,), (crashed, retry) = runs.add_run([_OWN]), runs.add_run([_OWN, _OWN], crash_index=0)
    terms, retried = runs.terms, _list_work_with_queries(retry)
    outputs = _list_work_with_queries(crashed) + retried
    for work in _list_work_with_queries(single):
        reason = _describe_duplicate(slice_, work) or _describe_other_values("a retry", work)
        runs.add_case(
            reason, is_work_missing(runs, work, outputs), has_work_on(runs, work, retried)
        )
    # A sum that is added twice changes the later values too, and is a finding of idempotency.
    repeats = (
        terms.conjoin(first.is_work, second.is_work)
        for first, second in product(list_work(crashed), retried)
        if first.step is second.step and has_arithmetic(first.step)
    )
    return runs.find_case(has_finished(single), has_finished(retry), -terms.disjoin(*repeats))


def _describe_erased_job(slice_: Slice, sweeper: Sweeper) -> str | None:
    """Compare one attempt with one that crashes, and whose row `sweeper` then selects."""
    runs = SerialRuns(slice_, InputList((slice_.operation.name, sweeper.operation), (0, 1)))
    (single,), (crashed, poll) = runs.add_run([_OWN]), runs.add_run([_OWN, _OTHER], crash_index=0)
    terms, selection = runs.terms, poll.run.statements[0]
    for work in (
        output for output in list_work(single) if output.step.index in sweeper.step_indexes
    ):
        label = create_work_label(work.step)
        twins = [output for output in list_work(poll) if create_work_label(output.step) == label]
        # Another key is a finding of idempotency.
        outputs = list_work(crashed) + [twin._replace(key=work.key) for twin in twins]
        reason = _describe_other_values(sweeper.operation, work)
        runs.add_case(reason, is_work_missing(runs, work, outputs), has_work_on(runs, work, twins))
    is_own_row = (
        terms.conjoin(output.is_work, terms.equate_keys(output.key, selection.key))
        for output in list_outputs(crashed)
        if isinstance(output.step, Write) and output.step.table == selection.step.table
    )
    return runs.find_case(has_finished(single), has_finished(poll), terms.disjoin(*is_own_row))


def _describe_erasing_peer(slice_: Slice, name: str) -> str | None:
    """Compare one attempt with one that gives `name` an input and crashes, and its retry."""
    runs = SerialRuns(slice_, InputList((slice_.operation.name, name), (0, 1)))
    (single,), (crashed, peer, retry) = (
        runs.add_run([_OWN]),
        runs.add_run([_OWN, _OTHER, _OWN], crash_index=0),
    )
    terms, outputs = runs.terms, list_work(crashed, peer, retry)
    for work in list_work(single):
        reason = (
            f"After a crash, {name} can run before the retry, and delete or clear what that needs "
            f"for its step on {get_step_target(work.step)}. Do that step before the write or "
            f"publish that starts {name}, or store its values under the input's identity."
        )
        if not isinstance(work.step, Update | Delete):
            is_replaced = has_work_on(runs, work, list_work(peer))
            runs.add_case(reason, is_work_missing(runs, work, outputs), -is_replaced)
    if peer.run.operation.topic is not None:
        is_caused = is_sent(runs, crashed, peer)
    else:
        (alone,) = runs.add_run([_OTHER])
        is_caused = -terms.disjoin(*[output.is_work for output in list_outputs(alone)])
    finished = map(has_finished, (single, peer, retry))
    return runs.find_case(*finished, is_caused, -_has_expired(peer))


def _describe_loss_after_call(slice_: Slice, name: str) -> str | None:
    """Compare one attempt with one that crashes and its retry, all after an input of `name`."""
    runs = SerialRuns(slice_, InputList((slice_.operation.name, name), (0, 1)))
    peer, single = runs.add_run([_OTHER, _OWN])
    _, crashed, retry = runs.add_run([_OTHER, _OWN, _OWN], crash_index=1)
    outputs = list_work(crashed, retry)
    for work in list_work(single):
        reason = (
            f"If a `lookup` finds the call of {name}, a crash can make the retry skip the work on "
            f"{get_step_target(work.step)}. Write the mark that the retry tests after that work."
        )
        runs.add_case(reason, work.is_work, -has_work_on(runs, work, outputs))
    return runs.find_case(*map(has_finished, (peer, single, retry)))


def _has_expired(activity: Activity) -> Term:
    """A poller that waits for a deadline is meant to take a row from other operations."""
    terms, expirations = activity.run.terms, activity.run.expirations
    return terms.disjoin(*[terms.conjoin(e.is_evaluated, e.is_expired) for e in expirations])


def _describe_duplicate(slice_: Slice, work: Output) -> str | None:
    """Return `None` unless `work` uses a result that `on_duplicate` replaces."""
    flow = get_data_flow(slice_.operation)
    for use in sorted(flow.collect_uses(get_expressions(work.step))):
        call = flow.steps[use.step_index]
        if isinstance(call, Call) and reports_duplicates(slice_, call):
            return (
                f"After a lost reply, {get_step_target(call)} answers the retry with the outcome "
                f"of `on_duplicate` and no values, and so its step on {get_step_target(work.step)} "
                "has another key or other values than without the fault. Treat that outcome as "
                "the first one, or get the stored result with a `lookup`."
            )
    return None


def _describe_other_values(reader: str, work: Output) -> str:
    return (
        f"After a crash, {reader} reads what the first attempt has overwritten or deleted, and so "
        f"its step on {get_step_target(work.step)} has another key or other values than without "
        "the crash. Commit that write together with the step, or store the values under the "
        "input's identity and read them back."
    )


def _describe_shared_mark(slice_: Slice, contender: ConflictingOperation) -> str | None:
    """Compare one attempt alone with one that follows an attempt of `contender`."""
    names = (slice_.operation.name, contender.operation)
    runs = SerialRuns(slice_, InputList(names, (0, int(contender.relation != "same message"))))
    (single,), (peer, second) = runs.add_run([_OWN]), runs.add_run([_OTHER, _OWN])
    terms, second_work, outputs = runs.terms, list_work(second), list_work(peer, second)
    is_same_kind = contender.relation == "same key" and contender.operation == slice_.operation.name
    flow = get_data_flow(slice_.operation)
    row_conflicts = list(_iter_row_conflicts(runs, contender, single, peer, second))
    for work in list_work(single):
        is_missing = is_work_missing(runs, work, outputs)
        is_skipped = -terms.disjoin(*[e.is_executed for e in second_work if e.step is work.step])
        for mark, kind, is_met in row_conflicts:
            conditions = [is_met, is_missing]
            if kind != "erasure":
                if not is_guarded_by(flow, work.step, get_step_target(mark.step)):
                    continue
                conditions.append(is_skipped)
            is_ambiguous = kind == "status" or (kind == "mark" and not _is_inbox(mark))
            if is_ambiguous or contender.relation == "same key":
                reactions = list_reactions(second, mark.step)
                conditions.append(-terms.disjoin(*[each.is_work for each in reactions]))
            # Once for each entity is a plausible rule, but not for the amounts added to it.
            is_amount = has_arithmetic(work.step) and get_key(work.step) == get_key(mark.step)
            if is_same_kind and not is_amount:
                conditions.append(-has_work_on(runs, work, outputs))
            runs.add_case(_describe_mark(contender, mark, kind, work), *conditions)
    can_reject = contender.relation != "same key" or slice_.operation.topic is not None
    finished = has_finished(single), has_finished(peer), has_finished(second, can_reject)
    return runs.find_case(*finished, _relate_inputs(runs, contender, single, peer))


def _is_inbox(mark: Output) -> bool:
    """A new row with data can instead be one that either operation creates if it is absent."""
    step = mark.step
    return (
        step.bookkeeping
        or not isinstance(step, Insert)
        or all(isinstance(value, Fresh) for value in step.values.values())
    )


def _describe_mark(
    contender: ConflictingOperation, mark: Output, kind: _RowConflictKind, work: Output
) -> str:
    relation, target = _RELATION_TEXTS[contender.relation], get_step_target(work.step)
    row = f"{'key' if isinstance(mark.step, Call) else 'row'} of {get_step_target(mark.step)}"
    if kind == "status":
        return (
            f"{contender.operation} changes a {row} {relation}, so it can run first, and this "
            f"operation then skips its work on {target}. Admit the new value in the test, or let "
            "one of the two publish the input of the other."
        )
    if kind == "erasure":
        return (
            f"{contender.operation} deletes or clears a {row} {relation}, so it can run first, and "
            f"this operation then lacks that row for its work on {target}. Do that after both have "
            "finished, or put the values into the message."
        )
    reason = (
        f"{contender.operation} writes the same {row} {relation}, so this operation can take its "
        f"input for a duplicate and skip its work on {target}. Give each piece of work its own "
        "mark: add a literal or the identity to the key, or use another column or table."
    )
    if target == get_step_target(mark.step):
        reason += describe_ensured_row(work.step)
    if contender.relation in ("same key", "same row"):
        reason += (
            " If only the first input is meant to win, store a literal that names it, or give "
            "`idempotency` that `key`."
        )
    if contender.relation == "same key":
        reason += (
            " If the two keys never hold one value, give each field a `namespace` of its own, or "
            "`{namespace: messages}` if it only identifies its message."
        )
    return reason


def _iter_row_conflicts(
    runs: SerialRuns,
    contender: ConflictingOperation,
    single: Activity,
    peer: Activity,
    second: Activity,
) -> Iterator[_RowConflict]:
    terms, run = runs.terms, second.run
    statements = (*run.statements, *(read.read for read in run.prefix_reads))
    accesses = [(statement.step.table, statement.event, statement.key) for statement in statements]
    accesses += ((send.step.target, send.event, send.key) for send in run.sends)
    steps = list(iter_steps(run.operation.steps))
    own_marks = {e.step.index: e for e in list_outputs(single) if isinstance(e.step, Write)}
    for index, other in product(dict(contender.marks), list_outputs(peer)):
        if (index, other.step.index) not in contender.marks:
            continue
        is_accessed = (
            terms.conjoin(event.condition, terms.equate_keys(key, other.key[: len(key)]))
            for target, event, key in accesses
            if target == get_step_target(other.step)
        )
        conditions = [other.is_work, terms.disjoin(*is_accessed)]
        if own := own_marks.get(index):
            conditions += own.is_work, terms.equate_keys(own.key, other.key)
            are_inserts = isinstance(own.step, Insert) and isinstance(other.step, Insert)
            if not are_inserts and contender.relation != "same message":
                conditions.append(runs.equate_common_values(own, other))
        is_erasure = isinstance(other.step, Delete) or erases_read(
            run.operation, steps[index], other.step
        )
        is_mark = own is not None or other.step.bookkeeping
        kind: _RowConflictKind = "erasure" if is_erasure else "mark" if is_mark else "status"
        yield _RowConflict(other, kind, terms.conjoin(*conditions))


def _relate_inputs(
    runs: SerialRuns, contender: ConflictingOperation, single: Activity, peer: Activity
) -> Term:
    terms, fields = runs.terms, runs.scenario.fields
    if contender.relation == "sender":
        return is_sent(runs, peer, single)
    if contender.relation == "callee":
        return is_sent(runs, single, peer)
    if contender.relation == "same row":
        is_same_row = terms.equate_named(fields[_OWN], fields[_OTHER])
        return terms.conjoin(is_same_row, -_has_expired(single), -_has_expired(peer))
    # Two handlers may be meant to do the same work, so their data is equal wherever it can be.
    own, other = single.run.operation, peer.run.operation
    if own is other or contender.relation != "same key":
        return TRUE
    is_same_topic = own.topic is not None and own.topic == other.topic
    has_distinct_identity = is_same_topic or own.input.shares_identity_scope(other.input)
    return terms.conjoin(
        *[
            terms.equate_values(fields[_OWN][name], fields[_OTHER][name])
            for name, type_ in own.input.fields.items()
            if type_ == other.input.fields.get(name) and type_.kind in ("string", "int")
            if not (has_distinct_identity and name in own.input.identity)
        ]
    )


def _has_equal_work(runs: SerialRuns, work: Output, outputs: list[Output]) -> Term:
    """Return whether one of `outputs` is work of the same step, or has the same key and values."""
    terms = runs.terms
    matches = (
        terms.conjoin(e.is_work, TRUE if e.step is work.step else runs.equate_outputs(work, e))
        for e in outputs
    )
    return terms.disjoin(*matches)


def _describe_twin_work(
    slice_: Slice, inputs: InputList, pairs: tuple[tuple[int, int], ...]
) -> str | None:
    """Compare the two orders of two inputs with a run in which the first one is repeated last."""
    runs, peer = SerialRuns(slice_, inputs), inputs.operations[_OTHER]
    own_first, peer_first = runs.add_run([_OWN, _OTHER]), runs.add_run([_OTHER, _OWN])
    _, between, repeated = runs.add_run([_OWN, _OTHER, _OWN], crash_index=0)
    terms = runs.terms
    orders = ((repeated, between), own_first, peer_first[::-1])
    work = [[{e.step.index: e for e in list_work(one)} for one in order] for order in orders]

    @cache
    def is_done_in_orders(input_index: int, step_index: int) -> list[Term]:
        output = work[0][input_index][step_index]
        return [_has_equal_work(runs, output, [*a.values(), *b.values()]) for a, b in work[1:]]

    for own, twin in pairs:
        in_repeat, *in_orders = (
            terms.conjoin(own_work[own].is_work, peer_work[twin].is_work)
            if own in own_work and twin in peer_work
            else FALSE
            for own_work, peer_work in work
        )
        if in_repeat == FALSE:
            continue
        outputs = work[0][0][own], work[0][1][twin]
        own_target, peer_target = (get_step_target(each.step) for each in outputs)
        if len({get_qualified_target(each.step) for each in outputs}) == 1:
            reason = (
                f"If an input is repeated after one of {peer}, both do work on {own_target}, "
                "although only one does in either order without the repeat. Give both steps the "
                "same key, or claim that work in one row."
            )
        else:
            reason = (
                f"If an input is repeated after one of {peer}, it does work on {own_target} and "
                f"that one on {peer_target}, although only one of the two happens in either order "
                "without the repeat. Claim that work in one row."
            )
            # One input can do the work on both targets.
            done = is_done_in_orders(_OWN, own), is_done_in_orders(_OTHER, twin)
            in_orders = list(map(terms.conjoin, *done))
        runs.add_case(reason, in_repeat, -terms.disjoin(*in_orders))
    return runs.find_case(*[activity.run.is_returned for activity in (*own_first, *peer_first)])
