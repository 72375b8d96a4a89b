"""Desugar `match` and `for_each` to `If` steps, before these are numbered.

Each step that a `match` or `for_each` yields has its location. `ExpressionParser` desugars `in`.
"""

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import BlockCompiler
from retrycheck.model.compiler.field_types import compile_key_literal
from retrycheck.model.compiler.scopes import Definition
from retrycheck.model.compiler.value_types import (
    ValueType,
    format_literal,
    get_value_type,
)
from retrycheck.model.constructs.row_loops import unroll_row_loop
from retrycheck.model.expressions import (
    Binary,
    Constant,
    Expression,
    InputField,
)
from retrycheck.model.lists import (
    format_element_field,
)
from retrycheck.model.steps import (
    If,
    Iteration,
    Step,
)
from retrycheck.model.syntax.nodes import MappingNode, Node, is_null
from retrycheck.model.syntax.reader import describe_node, get_text
from retrycheck.schema.values import Scalar


def desugar_match(blocks: BlockCompiler, index: int, entries: Entries) -> list[Step]:
    """Return a chain of `If`, in the order of the cases' text, as the order of keys is free."""
    subject = blocks.parser.compile_value(entries["match"])
    if subject.value_type.opaque or (
        subject.value_type.kinds and isinstance(subject.expression, Constant)
    ):
        noun = "an opaque value" if subject.value_type.opaque else "a literal"
        message = f"`match` on {noun} takes the same branch in every execution"
        hint = "match `input.<field>`, a column of a bound row, or the `.outcome` of a call"
        blocks.reader.report(entries["match"], "constant-comparison", message, hint)
    else:
        blocks.parser.check_functions(entries["match"], subject.expression, "`match`")
    start, depth = blocks.save_path(), blocks.depth
    links: list[tuple[int, Expression, tuple[Step, ...]]] = []
    ends = []
    for literal, node in _read_cases(blocks, entries.get("cases"), subject.value_type):
        if links:
            blocks.depth += 1
        link_index = blocks.add_step(blocks.locations[index]) if links else index
        blocks.start_path(start.bindings)
        condition = Binary("==", subject.expression, Constant(literal))
        links.append((link_index, condition, blocks.compile_block(node)))
        ends.append(blocks.save_path())
    blocks.start_path(start.bindings)
    steps = blocks.compile_block(entries.get("else"))
    blocks.join_paths(start, [*ends, blocks.save_path()])
    blocks.depth = depth
    for link in reversed(links):
        steps = (If(*link, steps),)
    return list(steps)


def desugar_for_each(blocks: BlockCompiler, index: int, entries: Entries) -> list[Step]:
    """Return one `If` for each element that the list can have, with the steps compiled anew."""
    scope, node = blocks.scope, entries["for_each"]
    if isinstance(node, MappingNode):
        return unroll_row_loop(blocks, index, entries)
    field = scope.find_list(get_text(node))
    members = None
    if field is not None:
        members = {name: get_value_type(item) for name, item in scope.lists[field].members.items()}
    elif scope.fields is not None:
        message = f"{describe_node(node)} is not a `list_of` field of the input"
        hint = "write `input.<field>`, and declare that field as `{list_of: <type>}`"
        if scope.lists:
            hint = blocks.reader.suggest_name(
                get_text(node), [f"input.{name}" for name in scope.lists]
            )
        blocks.reader.report(node, "type-mismatch", message, hint)
    loop = blocks.number_loop(entries)
    start, core_names, enclosing = blocks.save_path(), scope.core_names, blocks.iterations
    steps: list[Step] = []
    for position in range(scope.item_count if field else 1):
        step_index = blocks.add_step(blocks.locations[index]) if position else index
        iteration = Iteration(loop, field or "", position)
        blocks.start_path(start.bindings)
        scope.core_names = dict(core_names)
        if blocks.bind_result(entries, Definition("element", columns=members)):
            scope.core_names[get_text(entries["as"])] = format_element_field(
                iteration.field, position
            )
        blocks.iterations = (*enclosing, iteration)
        body = blocks.compile_block(entries.get("steps"))
        blocks.iterations = enclosing
        blocks.end_iteration(start, core_names)
        condition = Binary(">", InputField(f"{field}.length"), Constant(position))
        steps.append(If(step_index, condition, body, iteration=iteration))
    return steps


def _read_cases(
    blocks: BlockCompiler, node: Node | None, value_type: ValueType
) -> list[tuple[Scalar, Node]]:
    reader = blocks.reader
    if node is not None and (is_null(node) or (isinstance(node, MappingNode) and not node.entries)):
        hint = "indent the cases, each as `<literal>: [steps]`"
        blocks.report_option(node, "invalid-value", "`cases` is empty", hint)
    cases: dict[str, tuple[Scalar, Node]] = {}
    for text, item in reader.read_mapping(node, "`cases`").items():
        if text == "else" and not value_type.has_member(text):
            message = "`else` is among the `cases`, where it would be a literal"
            blocks.report_option(item, "ambiguous-word", message, "align `else` with `cases`")
            continue
        literal = compile_key_literal(reader, text, item, value_type)
        if cases.setdefault(repr(literal), (literal, item))[1] is not item:
            message = f"the case `{format_literal(literal)}` is listed twice"
            blocks.report_option(item, "duplicate-key", message, "remove one of them")
    return [cases[key] for key in sorted(cases)]
