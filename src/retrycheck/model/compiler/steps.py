"""Compile the steps of one operation."""

from collections.abc import Mapping
from typing import NamedTuple

from retrycheck.model import grammar
from retrycheck.model.compiler import desugaring, sends, statements
from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import (
    BlockCompiler,
    OperationHeader,
    StepCompiler,
    StepLimitError,
)
from retrycheck.model.compiler.contexts import ServiceContext
from retrycheck.model.compiler.frames import Frame, build_frame
from retrycheck.model.compiler.scopes import Definition, Scope
from retrycheck.model.compiler.value_types import (
    get_value_type,
)
from retrycheck.model.constructs import procedures, workflows
from retrycheck.model.constructs.bodies import compile_body
from retrycheck.model.constructs.dead_letters import check_owed_work
from retrycheck.model.constructs.index_layouts import IndexLayout
from retrycheck.model.constructs.messages import check_field_reads
from retrycheck.model.constructs.topics import get_topic_name
from retrycheck.model.constructs.unique_indexes import lower_statements
from retrycheck.model.declarations import Message, Table
from retrycheck.model.expressions import Expression
from retrycheck.model.facts import OperationKind
from retrycheck.model.intent import NO_COUNTS, OperationCounts
from retrycheck.model.limits import MAX_LET_BINDINGS, MAX_NESTING_DEPTH, MAX_STEPS_PER_OPERATION
from retrycheck.model.linking.interfaces import get_operation_kind
from retrycheck.model.lists import (
    get_list_type,
    get_scalar_fields,
)
from retrycheck.model.rewriting import renumber_steps
from retrycheck.model.steps import (
    Fail,
    If,
    Let,
    Lock,
    Return,
    Step,
    iter_steps,
)
from retrycheck.model.syntax.nodes import Node, get_entries
from retrycheck.schema.locations import Location


class CompiledSteps(NamedTuple):
    """`locations` is by index. The members after `counts` are those of `BlockCompiler`."""

    steps: tuple[Step, ...] = ()
    locations: tuple[Location, ...] = ()
    counts: OperationCounts = NO_COUNTS
    generated_steps: tuple[int, ...] = ()
    generated_tables: Mapping[str, tuple[Table, Location]] = {}
    consumers: Mapping[str, bool] = {}
    has_derived_values: bool = False
    wait_seconds: int = 0


class DraftSteps(NamedTuple):
    """The steps of an operation before `finish_steps`, which needs those of all the service."""

    blocks: BlockCompiler
    steps: tuple[Step, ...]


def compile_steps(
    context: ServiceContext, name: str, operation: Node, message: Message | None
) -> DraftSteps | None:
    """Return `None` beyond the limits."""
    try:
        blocks, steps = _compile_operation(context, name, operation, message)
    except StepLimitError:
        _report_step_limit(context, operation.get_key_location())
        return None
    options = context.imports.get_topic(get_topic_name(get_entries(operation))).get_options()
    if options.messages:
        check_field_reads(blocks, steps, blocks.counts.build_counts(), options)
    check_owed_work(blocks)
    return DraftSteps(blocks, steps)


def finish_steps(draft: DraftSteps, layouts: Mapping[str, IndexLayout]) -> CompiledSteps:
    blocks, steps = draft
    # After an error, a statement can lack its key, and a step another that it refers to.
    is_valid = not blocks.reader.diagnostics
    try:
        if layouts and is_valid:
            steps = lower_statements(blocks, steps, layouts)
        if blocks.scope.lists or blocks.generated_steps or blocks.has_frames():
            _check_binding_count(steps)
    except StepLimitError:
        _report_step_limit(blocks.context, blocks.location)
    locations, generated_steps = blocks.locations, []
    if blocks.generated_steps and is_valid:
        steps, indexes = renumber_steps(steps)
        blocks.counts.renumber_steps(indexes)
        locations = [locations[index] for index in indexes]
        generated_steps = [new for old, new in indexes.items() if old in blocks.generated_steps]
    return CompiledSteps(
        steps,
        tuple(locations),
        blocks.counts.build_counts(),
        tuple(generated_steps),
        blocks.generated_tables,
        blocks.consumers,
        blocks.scope.has_derived_values,
        workflows.sum_timeouts(draft.steps, blocks.timeouts) if blocks.timeouts else 0,
    )


def _report_step_limit(context: ServiceContext, location: Location) -> None:
    text = (
        f"the operation has more than {MAX_STEPS_PER_OPERATION:,} steps or {MAX_LET_BINDINGS} "
        f"`let` bindings, or nests steps more than {MAX_NESTING_DEPTH} deep"
    )
    hint = "split it; a `for_each` counts for each of `bounds.items`, and a `use` or case nests"
    context.reader.report(location, "limit-exceeded", text, hint)


def _compile_operation(
    context: ServiceContext, name: str, operation: Node, message: Message | None
) -> tuple[BlockCompiler, tuple[Step, ...]]:
    entries, frame = get_entries(operation), build_frame(operation)
    if len(frame.step_entries) > MAX_STEPS_PER_OPERATION or frame.let_count > MAX_LET_BINDINGS:
        raise StepLimitError
    keys = set[str]().union(*frame.step_entries)
    has_compensations = (
        "compensates" in keys
        or "dead_letters" in get_entries(entries.get("subscribe"))
        or ("use" in keys and context.imports.can_compensate())
    )
    identity = message.identity if message else ()
    header = OperationHeader(
        name, get_operation_kind(entries), identity, operation.get_key_location()
    )
    known_steps = None
    for _ in range(1 + has_compensations):
        scope = _build_scope(frame, message, header.kind)
        scope.has_compensations = has_compensations
        blocks = BlockCompiler(context, scope, frame, header, _COMPILERS, known_steps)
        blocks.counts.add_operation(entries)
        scope.products.bind_multiples = blocks.bind_multiples
        steps = compile_body(blocks, operation)
        # The reference would form a cycle, and a load pauses the garbage collector.
        scope.products.bind_multiples = None
        known_steps = blocks.named_steps
    return blocks, steps


def _check_binding_count(steps: tuple[Step, ...]) -> None:
    lets = (step for step in iter_steps(steps) if isinstance(step, Let))
    if len({name for step in lets for name, _ in step.bindings}) > MAX_LET_BINDINGS:
        raise StepLimitError


def _build_scope(frame: Frame, message: Message | None, kind: OperationKind) -> Scope:
    scope = Scope(None, frame.binding_names, frame.let_names)
    if message is not None:
        scope.fields = {
            name: get_value_type(item) for name, item in get_scalar_fields(message).items()
        }
        scope.field_types = {} if kind == "poller" else message.fields
        for name, list_field in message.lists.items():
            scope.lists[name] = get_list_type(message, name)
            scope.item_count = len(list_field.elements)
    return scope


def _compile_lock(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    name = blocks.reader.read_name(entries["lock"])
    terms = blocks.arguments.compile_key(entries.get("key"), "lock", name)
    key = tuple(term.expression for term in terms)
    lifetime = blocks.reader.read_choice(entries.get("lifetime"), grammar.LIFETIME)
    if "on_busy" not in entries:
        return Lock(index, name, key, lifetime, blocks.compile_block(entries.get("steps")))
    steps, on_busy = blocks.compile_branches(entries.get("steps"), entries["on_busy"])
    return Lock(index, name, key, lifetime, steps, on_busy)


def _compile_let(blocks: BlockCompiler, index: int, entries: Entries) -> list[Step]:
    steps: list[Step] = []
    bindings: list[tuple[str, Expression]] = []
    for name, node in blocks.reader.read_mapping(entries["let"], "`let`").items():
        term = blocks.parser.compile_value(node)
        if prelude := blocks.take_prelude():
            if bindings:
                steps.append(Let(blocks.add_step(blocks.locations[index]), tuple(bindings)))
            steps, bindings = steps + prelude, []
        word = blocks.arguments.find_word(term.expression, node)
        definition = Definition("value", term.value_type, word=word)
        bindings.append(
            (blocks.bind_name(name, node.get_key_location(), definition), term.expression)
        )
    return [*steps, Let(index, tuple(bindings))]


def _compile_if(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    condition = blocks.parser.compile_condition(entries["if"])
    if len(entries) == 1 + ("description" in entries):
        message, hint = "the `if` step needs `then` or `else`", "align `then` with `if`"
        blocks.reader.report(blocks.locations[index], "missing-key", message, hint)
    then_steps, else_steps = blocks.compile_branches(entries.get("then"), entries.get("else"))
    return If(index, condition, then_steps, else_steps)


def _compile_return(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    rollback, rejected, abandoned = (
        blocks.reader.read_boolean(entries.get(option))
        for option in ("rollback", "rejected", "abandoned")
    )
    if rejected and blocks.kind == "poller":
        message = "`rejected` is not allowed in a poller, which has no sender"
        hint = "use `abandoned` for a row that ends without its work"
        blocks.report_option(entries["rejected"], "request-only", message, hint)
    status = blocks.reader.read_name(entries["return"])
    values = blocks.arguments.compile_message(
        blocks.locations[index], entries.get("values"), "", None
    )
    blocks.scope.reachable = False
    return Return(index, status, values, rollback, rejected, abandoned)


def _compile_fail(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    blocks.scope.reachable = False
    reason = blocks.reader.read_name(entries["fail"])
    return Fail(index, reason, blocks.reader.read_boolean(entries.get("abandoned")))


_COMPILERS: dict[str, StepCompiler] = {
    "read": statements.compile_read,
    "insert": statements.compile_insert,
    "update": statements.compile_update,
    "delete": statements.compile_delete,
    "transaction": statements.compile_transaction,
    "publish": sends.compile_publish,
    "call": sends.compile_call,
    "lookup": sends.compile_lookup,
    "lock": _compile_lock,
    "let": _compile_let,
    "if": _compile_if,
    "match": desugaring.desugar_match,
    "for_each": desugaring.desugar_for_each,
    "use": procedures.inline_procedure,
    "wait": workflows.compile_wait,
    "signal": workflows.compile_signal,
    "return": _compile_return,
    "fail": _compile_fail,
}
