"""Lower `durable`, `wait` and `signal`.

Each activity has a table of its own, by the identity of the input. An attempt runs the activity
unless that has its result, and then records it. No lock is held, since an activity that has timed
out can still run. The engine discards the result of such an activity, so its attempt fails.
"""

from collections import Counter
from collections.abc import Mapping

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import Block, BlockCompiler
from retrycheck.model.compiler.contexts import ServiceContext
from retrycheck.model.compiler.scopes import Definition
from retrycheck.model.compiler.value_types import (
    BOOLEAN,
    ValueType,
    build_field_type,
    get_value_type,
)
from retrycheck.model.declarations import FieldType, Message, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expired,
    Expression,
    Fresh,
    Unary,
    format_operand,
    get_binding_name,
    iter_nodes,
)
from retrycheck.model.rewriting import map_blocks, substitute_operands
from retrycheck.model.steps import (
    Fail,
    If,
    Insert,
    Let,
    Read,
    Return,
    Step,
    get_blocks,
    get_expressions,
    get_step_target,
    iter_steps,
    list_bound_names,
    map_steps,
)
from retrycheck.model.syntax.nodes import get_entries
from retrycheck.model.syntax.reader import NodeReader, get_text

ARRIVAL_COLUMN = "has come"
WAITING_REASON = "it still waits for "
_SIGNALS = Table((), {ARRIVAL_COLUMN: FieldType("bool")}, "absent", role="signal")


def compile_wait(blocks: BlockCompiler, index: int, entries: Entries) -> list[Step]:
    """The timer and the signal insert one row, and the first of them wins."""
    reader, location = blocks.reader, blocks.locations[index]
    name = reader.read_name(entries["wait"])
    binding = blocks.bind_result(entries, Definition("value", BOOLEAN))
    if blocks.scope.operand_types is None:
        message, hint = "only a `durable` operation can `wait`", "add `durable: true`"
        reader.report(location, "conflicting-keys", message, hint)
        return []
    table = _get_signal_table(blocks.operation_name, name)
    blocks.context.awaited_signals.setdefault(blocks.operation_name, set()).add(name)
    if table in blocks.generated_tables:
        message = f"the operation waits for `{name}` more than once"
        reader.report(location, "unsupported-construct", message, "give each signal its own name")
        return []
    key = blocks.add_generated_table(table, _SIGNALS, location)
    row = f"{blocks.frame.prefix}signal {name}"
    read = Read(blocks.add_generated_step(location), table, key, binding=row, bookkeeping=True)
    steps: list[Step] = [read]
    if "timeout" in entries:
        values: dict[str, Expression] = {ARRIVAL_COLUMN: Constant(False)}
        timer_index = blocks.add_generated_step(location)
        blocks.timeouts[timer_index] = reader.read_duration(entries["timeout"])
        steps.insert(0, Insert(timer_index, table, key, values, "ignore", bookkeeping=True))
    else:
        retry = Fail(blocks.add_generated_step(location), WAITING_REASON + name)
        is_missing = Unary("not", Exists(row))
        steps.append(If(blocks.add_generated_step(location), is_missing, (retry,), note=""))
    steps.append(Let(index, ((binding or f"{row} has come", BindingMember(row, ARRIVAL_COLUMN)),)))
    blocks.wait_steps.update(step.index for step in steps)
    return steps


def compile_signal(blocks: BlockCompiler, index: int, entries: Entries) -> list[Step]:
    """A signal is work, so losing it is a finding. Its `as` is true for a repeat too."""
    reader, context = blocks.reader, blocks.context
    text, name = reader.read_name(entries["signal"]), reader.read_name(entries.get("name"))
    target = text if text in context.operations else text.removeprefix(f"{context.name}.")
    durable = [
        key
        for key, node in context.operations.items()
        if NodeReader().read_boolean(get_entries(node).get("durable"))
    ]
    table = _get_signal_table(target, name)
    terms = blocks.arguments.compile_key(entries.get("key"), "table", table)
    binding = blocks.bind_result(entries, Definition("value", BOOLEAN))
    if target not in durable:
        if text and context.imports.all_keys is not None:
            noun = f"a `durable` operation of the service `{context.name}`"
            reader.report_unknown_name(entries["signal"], noun, text, durable)
        return []
    if blocks.in_transaction:
        message = "a `signal` goes to the workflow engine, so no rollback undoes it"
        hint = "move it out of the `transaction`"
        reader.report(blocks.locations[index], "unsupported-construct", message, hint)
    if name and "key" in entries:
        context.signals.append((target, [term.value_type for term in terms], entries))
    key = tuple(term.expression for term in terms)
    steps: list[Step] = [Insert(index, table, key, {ARRIVAL_COLUMN: Constant(True)}, "ignore")]
    if binding is not None:
        row, location = blocks.generate_name(table), blocks.locations[index]
        steps += (
            Read(blocks.add_generated_step(location), table, key, binding=row, bookkeeping=True),
            Let(
                blocks.add_generated_step(location),
                ((binding, BindingMember(row, ARRIVAL_COLUMN)),),
            ),
        )
    return steps


def check_signals(context: ServiceContext, inputs: dict[str, Message | None]) -> None:
    """Report each signal for which nothing waits, or whose key is no identity of its receiver."""
    for target, key, entries in context.signals:
        if (message := inputs.get(target)) is None:
            continue
        name, awaited = get_text(entries["name"]), context.awaited_signals.get(target, set())
        types = [get_value_type(message.fields[f]) for f in message.identity if f in message.fields]
        if name not in awaited:
            noun = f"a signal for which `{target}` waits"
            context.reader.report_unknown_name(entries["name"], noun, name, sorted(awaited))
        elif len(key) != len(types) or not all(map(ValueType.is_compatible, key, types)):
            text = f"the `key` of a signal must be the identity of `{target}`"
            hint = f"give a value of the same type for each of: {', '.join(message.identity)}"
            context.reader.report(entries["key"], "key-arity", text, hint)


def sum_timeouts(steps: Block, timeouts: Mapping[int, int]) -> int:
    """Return the largest sum of `timeouts`, which is by step index, on a path through `steps`."""
    return sum(
        timeouts.get(step.index, 0)
        + max((sum_timeouts(block, timeouts) for block in get_blocks(step)), default=0)
        for step in steps
    )


def record_activities(blocks: BlockCompiler, steps: Block) -> Block:
    return _Recorder(blocks, steps).convert_block(steps)


def _get_signal_table(operation: str, name: str) -> str:
    return f"signal {name} of {operation}"


class _Recorder:
    """After an activity, each member of its results is a `let` binding, such as `payment.outcome`.

    In the attempt that runs the activity, that is the result itself, and no copy from the history.
    So the analyses that follow a value from a read to a write, as that of races, still see it.
    """

    def __init__(self, blocks: BlockCompiler, steps: Block) -> None:
        self._blocks = blocks
        self._types = blocks.scope.operand_types or {}
        self._use_counts = self._count_operands(steps)
        self._subject_counts = Counter[str]()
        self._results: dict[Expression, Expression] = {}

    def convert_block(self, steps: Block) -> Block:
        return tuple(converted for step in steps for converted in self._convert_step(step))

    def _count_operands(self, steps: Block) -> Counter[Expression]:
        expressions = [
            expression
            for step in iter_steps(steps)
            for expression in (*get_expressions(step), *self._blocks.counts.iter_values(step.index))
        ]
        return Counter(node for node in iter_nodes(expressions) if get_binding_name(node))

    def _convert_step(self, step: Step) -> list[Step]:
        if step.index in self._blocks.wait_steps:
            return [step]
        nodes = list(iter_nodes(get_expressions(step)))
        if isinstance(step, If):
            if Expired() in nodes:
                message = "a `durable` operation can use `expired()` only inside an activity"
                self._report(step, message, "use `wait` with `timeout`")
            return [map_blocks(substitute_operands(step, self._results), self.convert_block)]
        is_generated = isinstance(step, Let) and any(isinstance(node, Fresh) for node in nodes)
        if isinstance(step, Let | Return | Fail) and not is_generated:
            return [substitute_operands(step, self._results)]
        return self._record_activity(step)

    def _record_activity(self, activity: Step) -> list[Step]:
        blocks, steps = self._blocks, list(iter_steps((activity,)))
        for step in steps:
            if isinstance(step, Return) or step.index in blocks.wait_steps:
                message = "an activity of a `durable` operation cannot `return` or `wait`"
                self._report(step, message, "bind its result, and do so after the activity")
        names = {name for step in steps for name in list_bound_names(step)}
        later_uses = self._use_counts - self._count_operands((activity,))
        results = {format_operand(use): use for use in later_uses if get_binding_name(use) in names}
        earlier = {k: v for k, v in self._results.items() if get_binding_name(k) not in names}
        for step in steps:
            blocks.counts.replace_operands(step.index, earlier)
        (activity,) = map_steps((activity,), lambda step: substitute_operands(step, earlier))
        for text, result in results.items():
            value: Expression = Binding(text)
            is_test = isinstance(result, Exists)
            self._results[result] = Binary("==", value, Constant(True)) if is_test else value
        return self._build_steps(activity, dict(sorted(results.items())))

    def _build_steps(self, activity: Step, results: dict[str, Expression]) -> list[Step]:
        blocks, location = self._blocks, self._blocks.locations[activity.index]

        def add_step() -> int:
            return blocks.add_generated_step(location)

        def bind_values(values: dict[str, Expression]) -> Block:
            return (Let(add_step(), tuple(values.items())),) if values else ()

        subject = _describe_activity(activity)
        self._subject_counts[subject] += 1
        if (number := self._subject_counts[subject]) > 1:
            subject += f" #{number}"
        table = f"history of {subject} in {blocks.operation_name}"
        columns = {text: text + "'" * (text in blocks.identity) for text in results}
        types = {
            columns[text]: build_field_type(self._types.get(result, BOOLEAN))
            for text, result in results.items()
        }
        history = Table((), dict(sorted(types.items())), "absent", bookkeeping=True, role="history")
        key = blocks.add_generated_table(table, history, location)
        row = blocks.generate_name(f"history of {subject}")
        values = dict(sorted((columns[text], result) for text, result in results.items()))
        first_run = (
            activity,
            Insert(add_step(), table, key, values, bookkeeping=True),
            *bind_values({t: r for t, r in results.items() if not isinstance(r, Binding)}),
        )
        replay = bind_values({text: BindingMember(row, columns[text]) for text in results})
        return [
            Read(add_step(), table, key, binding=row, bookkeeping=True),
            If(
                add_step(),
                Unary("not", Exists(row)),
                first_run,
                replay,
                note="",
                is_transparent=True,
            ),
        ]

    def _report(self, step: Step, message: str, hint: str) -> None:
        location = self._blocks.locations[step.index]
        self._blocks.reader.report(location, "unsupported-construct", message, hint)


def _describe_activity(activity: Step) -> str:
    """The name of its history has no position, so that it survives an edit of other steps."""
    if isinstance(activity, Let):
        return "let"
    targets = filter(None, map(get_step_target, iter_steps((activity,))))
    return f"{type(activity).__name__.lower()} {next(targets, '')}".strip()
