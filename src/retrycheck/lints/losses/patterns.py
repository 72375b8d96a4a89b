"""Patterns of steps that lose work although every total contains a complete one."""

from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import combinations

from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.lints.losses.stored_values import iter_bypassed_copies
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    RowColumn,
    Unary,
    iter_nodes,
)
from retrycheck.model.steps import (
    Call,
    Delete,
    Insert,
    Let,
    Read,
    Return,
    Step,
    TableStatement,
    Transaction,
    Update,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
    map_iterations,
)
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.providers import get_provider, list_working_steps
from retrycheck.semantics.properties.checks import find_refusal_steps
from retrycheck.semantics.properties.endings import find_steps_before_ending
from retrycheck.semantics.properties.findings import Executable
from retrycheck.semantics.properties.partial_paths import (
    FALSE,
    NULL,
    TRUE,
    Valuation,
    decide_condition,
    iter_valuations,
    iter_visits,
    list_conditions,
    list_reached_steps,
    simplify_expression,
)
from retrycheck.slices.slices import Slice


def describe_loss_pattern(slice_: Slice) -> str | None:
    """Return why the recoverability of `slice_` must not be proven, if a pattern applies."""
    if slice_.goal.property != "recoverability" or slice_.goal.repeat_step is not None:
        return None
    finders = (
        _iter_own_conflicts,
        _iter_merged_elements,
        _iter_repeated_queries,
        iter_bypassed_copies,
        _iter_merged_jobs,
        _iter_rejected_jobs,
        _iter_null_operands,
        _iter_work_before_rejection,
    )
    return next((reason for find_reasons in finders for reason in find_reasons(slice_)), None)


def _simplify_all(
    operation: Operation, expressions: Iterable[Expression], known: Valuation
) -> list[Expression]:
    return [simplify_expression(operation, expression, known) for expression in expressions]


def _list_row_statements(operation: Operation, statement: TableStatement) -> list[TableStatement]:
    """Return the statements of `operation` with the table and the key of `statement`."""
    key = _simplify_all(operation, statement.key, {})
    return [
        step
        for step in iter_steps(operation.steps)
        if isinstance(step, TableStatement) and step.table == statement.table
        if _simplify_all(operation, step.key, {}) == key
    ]


def _assume_existence(
    operation: Operation, statement: TableStatement, exists: bool
) -> dict[Expression, Expression]:
    """Return what the statements on the row of `statement` bind if it exists, or if it does not."""
    known: dict[Expression, Expression] = {}
    for step in _list_row_statements(operation, statement):
        if isinstance(step, Read) and step.binding:
            known[Exists(step.binding)] = Constant(exists)
        elif isinstance(step, Insert) and step.binding and step.on_conflict == "ignore":
            known[Binding(step.binding)] = Constant(not exists)
    return known


def _iter_own_conflicts(slice_: Slice) -> Iterator[str]:
    """An insert of the attempt always makes a later step, for other data, look like a duplicate."""
    operation = slice_.operation
    inserts = [step for step in iter_steps(operation.steps) if isinstance(step, Insert)]
    counts = Counter(step.table for step in inserts if slice_.tables[step.table].unique)
    for first in (step for step in inserts if counts[step.table] > 1):
        statements = _list_row_statements(operation, first)
        if any(isinstance(step, Delete) for step in statements):
            continue
        for second in (s for s in statements if isinstance(s, Insert) and s.index > first.index):
            for step in _iter_suppressed_work(slice_, first, second):
                yield (
                    f"Two inserts of one attempt name the same row of {first.table}, so the work "
                    f"on {get_step_target(step)} that goes with the second one is skipped. Put "
                    "what tells them apart, such as the element or a literal, into the key."
                )


def _iter_suppressed_work(slice_: Slice, first: Insert, second: Insert) -> Iterator[Executable]:
    """`first` and `second` have one key."""
    operation, work = slice_.operation, list_working_steps(slice_, slice_.operation)
    iterations = map_iterations(operation.steps)
    own, other = (iterations.get(step.index, ()) for step in (first, second))
    if own != other and [e.loop for e in own] == [e.loop for e in other]:
        unmarked, marked = (
            list_reached_steps(operation, _assume_existence(operation, second, exists))
            for exists in (False, True)
        )
        elements = {
            InputField(name)
            for iteration in other
            for name in operation.input.lists[iteration.field].elements[iteration.position]
        }
        for step in (each for each in work if iterations.get(each.index, ()) == other):
            nodes = iter_nodes(_simplify_all(operation, get_expressions(step), {}))
            if step in unmarked and step not in marked and not elements.isdisjoint(nodes):
                yield step
    elif second.on_conflict == "ignore" and first in work and second in work:
        reads = (s for s in _list_row_statements(operation, first) if s.index < first.index)
        absent: Valuation = {Exists(s.binding or ""): FALSE for s in reads if isinstance(s, Read)}
        visits = iter_visits(operation, absent, False, lambda is_later, s: is_later or s is first)
        is_certain = {is_later for step, is_later in visits if step is second} == {True}
        if is_certain and _has_other_data(operation, first, second):
            yield second


def _has_other_data(operation: Operation, first: Insert, second: Insert) -> bool:
    stored, ignored = (
        {name: simplify_expression(operation, value, {}) for name, value in step.values.items()}
        for step in (first, second)
    )
    return any(value != stored.get(name) for name, value in ignored.items())


def _iter_merged_elements(slice_: Slice) -> Iterator[str]:
    """The only work for an element is a call whose key has the identity, but not the list's key."""
    operation, message = slice_.operation, slice_.operation.input
    iterations = map_iterations(operation.steps) if message.lists else {}
    work = [step for step in list_working_steps(slice_, operation) if iterations.get(step.index)]
    counts = Counter(iterations[step.index] for step in work)
    for call in (s for s in work if isinstance(s, Call) and counts[iterations[s.index]] == 1):
        iteration = iterations[call.index][-1]
        field = message.lists[iteration.field]
        members = field.elements[iteration.position]
        used = get_data_flow(operation).collect_fields(call.key)
        is_distinct = used.issuperset(members[position] for position in field.key) or any(
            message.fields[name].kind == "unique" for name in used.intersection(members)
        )
        is_keyed = get_provider(slice_, call).idempotency == "by_key"
        is_fixed = all(
            isinstance(part, Constant | InputField)
            for part in _simplify_all(operation, call.key, {})
        )
        if is_keyed and is_fixed and used.issuperset(message.identity) and not is_distinct:
            yield (
                f"Two elements of {iteration.field} can give the call of {call.target} one key, so "
                "the second one gets no work. Put the `key` of the list into that of the call."
            )


def _iter_repeated_queries(slice_: Slice) -> Iterator[str]:
    """Two steps take one member from two equal `read_only` calls."""
    operation = slice_.operation
    requests = {
        step.index: (step.target, _simplify_all(operation, get_expressions(step), {}))
        for step in iter_steps(operation.steps)
        if isinstance(step, Call) and get_provider(slice_, step).idempotency == "read_only"
        if not step.bookkeeping
    }
    if len(requests) < 2:
        return
    flow, iterations = get_data_flow(operation), map_iterations(operation.steps)
    uses = [
        (step, use)
        for step in list_working_steps(slice_, operation)
        for use in sorted(flow.collect_uses(get_expressions(step)))
        if use.step_index in requests
    ]
    for (first, one), (second, other) in combinations(uses, 2):
        is_equal = (
            one.member == other.member and requests[one.step_index] == requests[other.step_index]
        )
        is_shared = (first, other) in uses or (second, one) in uses
        if (
            is_equal
            and not is_shared
            and flow.can_both_run(first, second)
            and iterations.get(first.index) == iterations.get(second.index)
        ):
            yield (
                f"The steps on {get_step_target(first)} and {get_step_target(second)} each ask "
                f"{requests[one.step_index][0]} for {one.member}, which can change in between. "
                "Store the first answer under the input's identity, and read it back from there. "
                "If any answer will do, as for an access token, mark a query `bookkeeping`."
            )


def _iter_merged_jobs(slice_: Slice) -> Iterator[str]:
    """An insert ignores, untested, the row of another input, whose identity a poller works for."""
    operation, steps = slice_.operation, list(iter_steps(slice_.operation.steps))
    for poller in (peer for peer in slice_.peers if peer.name in slice_.continuations):
        statements = [
            s for s in steps if poller.poll and getattr(s, "table", "") == poller.poll.table
        ]
        if len(statements) != 1 or not isinstance(job := statements[0], Insert):
            continue
        key = _simplify_all(operation, job.key, {})
        missing = set(map(InputField, operation.input.identity)).difference(key)
        is_fixed = all(isinstance(part, Constant | InputField) for part in key)
        if (
            job.on_conflict == "fail"
            or job.binding
            or not is_fixed
            or not slice_.tables[job.table].unique
        ):
            continue
        columns = {
            InputField(n)
            for n, v in job.values.items()
            if simplify_expression(operation, v, {}) in missing
        }
        for work in list_working_steps(slice_, poller):
            if not columns.isdisjoint(_simplify_all(poller, getattr(work, "key", ()), {})):
                yield (
                    f"Two inputs can name one row of {job.table}, which keeps the identity of only "
                    f"one, so {poller.name} skips the work of the other on "
                    f"{get_step_target(work)}. Put the identity into the key of that row."
                )


def _iter_rejected_jobs(slice_: Slice) -> Iterator[str]:
    """A rejection leaves a row for which a poller does work."""
    operation, steps = slice_.operation, list(iter_steps(slice_.operation.steps))
    if not any(isinstance(step, Return) and step.rejected for step in steps):
        return
    for poller in slice_.peers:
        if poller.poll is None or poller.name not in slice_.continuations:
            continue
        for write in steps if "recoverability" not in poller.opt_outs else ():
            if isinstance(write, Insert | Update) and write.table == poller.poll.table:
                for work in _iter_work_after_rejection(slice_, write, poller):
                    yield (
                        f"{operation.name} can reject an input and leave its row of {write.table}, "
                        f"for which {poller.name} does work on {get_step_target(work)}. Write that "
                        "row after the last rejection, or exclude it in the `where` of the poller. "
                        "If the step only reports the rejection, mark it as `bookkeeping`."
                    )


def _iter_work_after_rejection(
    slice_: Slice, write: Insert | Update, poller: Operation
) -> Iterator[Executable]:
    """A stored refusal, after which every path rejects, may be published and copied."""
    operation, poll = slice_.operation, poller.poll
    assert poll is not None
    values = write.assignments or {}
    if isinstance(write, Insert):
        values = {**dict.fromkeys(slice_.tables[write.table].columns, NULL), **write.values}
    elif not any(RowColumn(name) in iter_nodes([poll.where or TRUE]) for name in values):
        return
    conditions = list_conditions(operation)
    counts = Counter(iter_nodes(conditions + _simplify_all(operation, values.values(), {})))
    for valuation in iter_valuations(conditions, lambda variable: counts[variable] > 1):
        known = {**valuation, Binding(write.binding or ""): TRUE}
        if not _can_reject_after(operation, write, poller, known):
            continue
        row = {name: simplify_expression(operation, v, known) for name, v in values.items()}
        literals: Valuation = {
            variable: value
            for name, value in row.items()
            for variable in (RowColumn(name), InputField(name))
            if isinstance(value, Constant)
        }
        if decide_condition(poller, poll.where, literals) is not False:
            is_refusal = write.index in find_steps_before_ending(
                operation.steps, lambda step: isinstance(step, Return) and step.rejected
            )
            # A row that an attempt writes before its decision cannot record the rejection.
            is_early = not is_refusal and _precedes_decision(operation, write)
            work = _iter_uninformed_work(slice_, poller, literals)
            yield from (step for step in work if is_early or isinstance(step, Call))


def _precedes_decision(operation: Operation, write: Write) -> bool:
    """Tell whether the condition of a rejection uses what a step after `write` has bound."""
    flow = get_data_flow(operation)
    return any(
        use.step_index > write.index
        for step in flow.steps
        if isinstance(step, Return) and step.rejected
        for use in flow.collect_uses(flow.list_conditions(step))
    )


def _can_reject_after(
    operation: Operation, write: Write, poller: Operation, known: Valuation
) -> bool:
    """Return whether a rejection can follow `write`, without another write that `poller` tests."""
    assert poller.poll is not None
    tested = set(iter_nodes([poller.poll.where or TRUE, *list_conditions(poller)]))
    revoking_steps = [
        step
        for step in _list_row_statements(operation, write)
        if isinstance(step, Delete)
        or any(not tested.isdisjoint((RowColumn(n), InputField(n))) for n in get_updates(step))
    ]
    is_buffered = map_effect_times(operation)[write.index] != write.index

    def advance_status(status: str, step: Step) -> str:
        if step is write:
            return "buffered" if is_buffered else "committed"
        if isinstance(step, Transaction) and status == "buffered":
            return "committed"
        return "absent" if step in revoking_steps else status

    return any(
        status == "committed" or (status == "buffered" and not step.rollback)
        for step, status in iter_visits(operation, known, "absent", advance_status)
        if isinstance(step, Return) and step.rejected
    )


def _iter_uninformed_work(slice_: Slice, poller: Operation, row: Valuation) -> Iterator[Executable]:
    """Yield the work that `poller` does for `row` before it can learn of the rejection.

    It can learn by testing an external that the operation calls, or another table that it writes.
    """
    assert poller.poll is not None
    steps = iter_steps(slice_.operation.steps)
    sources = {get_step_target(s) for s in steps if isinstance(s, Call | Write)}
    sources.remove(poller.poll.table)
    known = dict(row)
    for read in iter_steps(poller.steps):
        if isinstance(read, Read) and read.table == poller.poll.table and read.binding:
            columns = ((c.name, value) for c, value in row.items() if isinstance(c, RowColumn))
            known.update((BindingMember(read.binding, name), value) for name, value in columns)
    nodes = iter_nodes(list_conditions(poller))
    tested = {node.binding for node in nodes if isinstance(node, BindingMember | Exists)}

    def advance_knowledge(is_informed: bool, step: Step) -> bool:
        source = getattr(step, "table", None) or getattr(step, "target", None)
        return is_informed or (source in sources and getattr(step, "binding", None) in tested)

    working_steps = list_working_steps(slice_, poller)
    for step, is_informed in iter_visits(poller, known, False, advance_knowledge):
        if isinstance(step, Executable) and step in working_steps and not is_informed:
            is_exempt = step.compensates or get_step_target(step) in (*sources, poller.poll.table)
            yield from () if is_exempt else (step,)


def _iter_work_before_rejection(slice_: Slice) -> Iterator[str]:
    """The search takes such work for the record of a refusal. It is one if a rejection reads it."""
    flow = get_data_flow(slice_.operation)
    rejections = [step for step in flow.steps if isinstance(step, Return) and step.rejected]
    tested = {
        get_step_target(source) for step in rejections for source in flow.list_dependencies(step)
    }
    for step in (flow.steps[index] for index in sorted(find_refusal_steps(slice_))):
        later = (
            end for end in rejections if end.index > step.index and flow.can_both_run(step, end)
        )
        is_kept = not all(end.rollback and flow.share_transaction(step, end) for end in later)
        is_record = get_step_target(step) in tested and not any(
            isinstance(value, Binary) for value in get_updates(step).values()
        )
        if is_kept and isinstance(step, Executable) and not (is_record or step.compensates):
            yield (
                f"It does work on {get_step_target(step)} and then rejects its input, which says "
                "that nothing was done. If that step only records the refusal, mark it "
                "`bookkeeping`. If it undoes other work, mark it with `compensates`."
            )


def _iter_null_operands(slice_: Slice) -> Iterator[str]:
    """A step computes with a column that can stay `null` in an existing row."""
    operation, list_null_rows = slice_.operation, cache(lambda t: list(_iter_null_rows(slice_, t)))
    computing = [
        step
        for step in iter_steps(operation.steps)
        if _collect_summands(_simplify_all(operation, get_expressions(step), {}))
    ]
    for statement in iter_steps(operation.steps) if computing else ():
        if not isinstance(statement, TableStatement):
            continue
        for name, cells in list_null_rows(statement.table):
            known = _assume_existence(operation, statement, True)
            for read in _list_row_statements(operation, statement):
                if isinstance(read, Read) and read.binding:
                    known.update((BindingMember(read.binding, n), v) for n, v in cells.items())
            for step in computing:
                row: Valuation = {RowColumn(n): v for n, v in cells.items() if step is statement}
                is_failing = _computes_with_null(operation, step, {**known, **row})
                if is_failing and step in list_reached_steps(operation, known):
                    yield (
                        f"A step computes with {statement.table}.{name}, which is `optional`. On a "
                        "row with `null` there, every attempt fails, and no step sets that column. "
                        "Test it for `null` first, and `fail` there if the input is meant to wait."
                    )


def _iter_null_rows(slice_: Slice, table_name: str) -> Iterator[tuple[str, dict[str, Expression]]]:
    """Yield an `optional` column that no update sets, and the lasting literals of a row without it.

    A column that an `invariant` constrains is left out.
    """
    table = slice_.tables[table_name]
    for name in (name for name, type_ in table.columns.items() if type_.optional):
        writes = [
            (operation, step)
            for operation in (slice_.operation, *slice_.peers)
            for step in iter_steps(operation.steps)
            if isinstance(step, Write) and step.table == table_name
        ]
        is_set = any(
            not isinstance(simplify_expression(operation, value, {}), Binary) and value != NULL
            for operation, step in writes
            if (value := get_updates(step).get(name)) is not None
        )
        if is_set or RowColumn(name) in iter_nodes(table.invariant):
            continue
        if table.initial != "absent" and None in table.initial_values.get(name, (None,)):
            yield name, {name: NULL}
        updated = {column for _, step in writes for column in get_updates(step)}
        for operation, step in writes:
            if isinstance(step, Insert):
                values = {n: simplify_expression(operation, v, {}) for n, v in step.values.items()}
                value = values.get(name, NULL)
                if value == NULL or (
                    isinstance(value, InputField) and operation.input.fields[value.name].optional
                ):
                    lasting: dict[str, Expression] = {
                        n: v
                        for n, v in values.items()
                        if isinstance(v, Constant) and n not in updated
                    }
                    yield name, lasting | {name: NULL}


def _collect_summands(expressions: Iterable[Expression]) -> set[Expression]:
    return {
        operand
        for node in iter_nodes(expressions)
        if isinstance(node, Binary | Unary) and node.operator in ("+", "-")
        for operand in ((node.left, node.right) if isinstance(node, Binary) else (node.operand,))
    }


def _computes_with_null(operation: Operation, step: Step, known: Valuation) -> bool:
    """A binding that several branches define is `null` if one of those that `known` admits is."""
    if decide_condition(operation, getattr(step, "where", None), known) is False:
        return False
    operands = _collect_summands(_simplify_all(operation, get_expressions(step), known))
    if NULL in operands or Binding not in map(type, operands):
        return NULL in operands
    return any(
        Binding(name) in operands
        and simplify_expression(operation, value, known) == NULL
        and let in list_reached_steps(operation, known)
        and step in list_reached_steps(operation, {**known, Binding(name): NULL})
        for let in iter_steps(operation.steps)
        if isinstance(let, Let)
        for name, value in let.bindings
    )
