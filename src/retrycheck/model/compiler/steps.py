"""Compile the steps of one operation."""

from retrycheck.model import grammar
from retrycheck.model.compiler import desugaring, sends, statements
from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import BlockCompiler, StepCompiler, StepLimitError
from retrycheck.model.compiler.contexts import ServiceContext
from retrycheck.model.compiler.scopes import Definition, Scope
from retrycheck.model.compiler.value_types import (
    get_value_type,
)
from retrycheck.model.declarations import Message
from retrycheck.model.intent import NO_COUNTS, OperationCounts
from retrycheck.model.limits import MAX_LET_BINDINGS, MAX_NESTING_DEPTH, MAX_STEPS_PER_OPERATION
from retrycheck.model.linking.interfaces import (
    get_operation_kind,
    get_text,
    iter_step_entries,
)
from retrycheck.model.lists import (
    get_list_type,
    get_scalar_fields,
)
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


def compile_steps(
    context: ServiceContext, operation: Node, message: Message | None
) -> tuple[tuple[Step, ...], tuple[Location, ...], OperationCounts]:
    """Return the steps of `operation`, their locations by index, and its counts."""
    entries = get_entries(operation)
    step_entries = list(iter_step_entries(operation))
    has_compensations = any("compensates" in step for step in step_entries)
    known_steps = None
    try:
        for _ in range(1 + has_compensations):
            scope = _build_scope(step_entries, message)
            scope.has_compensations = has_compensations
            blocks = BlockCompiler(
                context, scope, get_operation_kind(entries), _COMPILERS, known_steps
            )
            blocks.counts.add_operation(entries)
            steps = blocks.compile_block(entries.get("steps"))
            known_steps = blocks.named_steps
        if (
            scope.lists
            and len(
                {
                    name
                    for step in iter_steps(steps)
                    if isinstance(step, Let)
                    for name, _ in step.bindings
                }
            )
            > MAX_LET_BINDINGS
        ):
            raise StepLimitError
    except StepLimitError:
        text = (
            f"the operation has more than {MAX_STEPS_PER_OPERATION:,} steps or {MAX_LET_BINDINGS} "
            f"`let` bindings, or nests steps more than {MAX_NESTING_DEPTH} deep"
        )
        hint = "split it; a `for_each` counts once for each of `bounds.items`, and a case nests"
        context.reader.report(operation.get_key_location(), "limit-exceeded", text, hint)
        return (), (), NO_COUNTS
    return steps, tuple(blocks.locations), blocks.counts.build_counts()


def _build_scope(step_entries: list[Entries], message: Message | None) -> Scope:
    let_names = frozenset(name for step in step_entries for name in get_entries(step.get("let")))
    if len(step_entries) > MAX_STEPS_PER_OPERATION or len(let_names) > MAX_LET_BINDINGS:
        raise StepLimitError
    named = [step for step in step_entries if "as" in step]
    scope = Scope(None, let_names | {get_text(step["as"]) for step in named}, let_names)
    if message is not None:
        scope.fields = {
            name: get_value_type(item) for name, item in get_scalar_fields(message).items()
        }
        for name, list_field in message.lists.items():
            scope.lists[name] = get_list_type(message, name)
            scope.item_count = len(list_field.elements)
    if scope.lists:
        scope.let_names |= {get_text(step["as"]) for step in named if "for_each" in step}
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


def _compile_let(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    bindings = []
    for name, node in blocks.reader.read_mapping(entries["let"], "`let`").items():
        term = blocks.parser.compile_value(node)
        word = blocks.arguments.find_word(term.expression, node)
        definition = Definition("value", term.value_type, word=word)
        bindings.append(
            (blocks.bind_name(name, node.get_key_location(), definition), term.expression)
        )
    return Let(index, tuple(bindings))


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
    "return": _compile_return,
    "fail": _compile_fail,
}
