"""Lower a `for_each` over the rows of a table.

The key columns after the prefix must have list types. Each row that they allow is read in one
`snapshot` transaction, and then has an iteration of its own, in the order of those lists.
"""

import itertools
import math

from msgspec.structs import replace

from retrycheck.model import grammar
from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import BlockCompiler
from retrycheck.model.compiler.contexts import ServiceContext, TableTypes
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Exists,
    Expression,
    RowColumn,
)
from retrycheck.model.limits import MAX_LIST_ELEMENTS
from retrycheck.model.rewriting import replace_operands
from retrycheck.model.steps import If, Iteration, Read, Step, Transaction, iter_steps
from retrycheck.model.syntax.nodes import Node, SequenceNode
from retrycheck.schema.values import Scalar


def unroll_row_loop(blocks: BlockCompiler, index: int, entries: Entries) -> list[Step]:
    reader, scope, location = blocks.reader, blocks.scope, blocks.locations[index]
    selection = reader.read_record(entries["for_each"], grammar.ROW_SELECTION)
    if "table" not in selection:
        return []
    node = selection["table"]
    no_prefix = SequenceNode(node.file, node.line, node.column, 0, 0, [])
    selection = {"prefix": no_prefix, **selection, "table": blocks.frame.resolve_table(node)}
    name, table, prefix, row = blocks.arguments.compile_row(selection, "table", "prefix")
    where = blocks.arguments.compile_where(selection, row)
    for option, expressions in (("prefix", prefix), ("where", [where] if where else [])):
        for expression in expressions:
            role = f"the `{option}` of a `for_each`"
            blocks.parser.check_functions(selection[option], expression, role, hint="use a `let`")
    is_valid = table is not None and row.columns is not None
    suffixes = _list_suffixes(blocks, node, name, table, len(prefix)) if table and is_valid else []
    loop = blocks.number_loop(entries)
    start, core_names, enclosing = blocks.save_path(), scope.core_names, blocks.iterations
    reads: list[Step] = []
    iterations: list[Step] = []
    for position, suffix in enumerate(suffixes or [()]):
        key = (*prefix, *map(Constant, suffix))
        blocks.start_path(start.bindings)
        scope.core_names = dict(core_names)
        blocks.iterations = (*enclosing, Iteration(loop, f"rows {loop}", position))
        aliases = dict(zip(table.table.key, key, strict=False)) if table else {}
        core_name = blocks.bind_result(entries, replace(row, aliases=aliases))
        core_name = core_name or blocks.generate_name(f"row of {name}")
        body = blocks.compile_block(entries.get("steps"))
        blocks.iterations = enclosing
        blocks.end_iteration(start, core_names)
        condition: Expression = Exists(core_name)
        if where is not None:
            columns: dict[Expression, Expression] = {
                RowColumn(column): aliases.get(column, BindingMember(core_name, column))
                for column in row.columns or ()
            }
            for column, value_type in (row.columns or {}).items():
                scope.record_operand(BindingMember(core_name, column), value_type)
            condition = Binary("and", condition, replace_operands(where, columns))
        bookkeeping = table is not None and table.table.bookkeeping
        read_index = blocks.add_generated_step(location)
        reads.append(Read(read_index, name, key, binding=core_name, bookkeeping=bookkeeping))
        iterations.append(If(blocks.add_generated_step(location), condition, body))
    for step in iter_steps(tuple(iterations)):
        if getattr(step, "required", False):
            message = "a step in a `for_each` over rows cannot have `required`"
            hint = "state what each row must reach in the `final_state` of the table"
            reader.report(blocks.locations[step.index], "unsupported-construct", message, hint)
    if not blocks.in_transaction and len(reads) > 1:
        reads = [Transaction(index, tuple(reads), "snapshot")]
    return reads + iterations


def _list_suffixes(
    blocks: BlockCompiler, node: Node, name: str, table: TableTypes, prefix_length: int
) -> list[tuple[Scalar, ...]]:
    """Return the values that the key columns after the prefix can have, or report why not."""
    choices = []
    for column in table.table.key[prefix_length:]:
        column_type = table.key_columns.get(column)
        if column_type is None or column_type.kind not in ("list", "bool"):
            message = f"`for_each` needs a list type for the key column `{column}` of `{name}`"
            hint = (
                f"declare its values in `columns`, as in `{column}: [first, second]`; "
                "or handle each row in an operation with `poll`"
            )
            blocks.reader.report(node, "unsupported-construct", message, hint)
            return []
        choices.append(column_type.literals or (False, True))
        blocks.context.enumerated_columns.add((name, column))
    if not table.table.unique:
        message = f"`for_each` needs a unique key, and `{name}` has `unique: false`"
        hint = "add a key column that tells the rows apart, and remove `unique: false`"
        blocks.reader.report(node, "conflicting-keys", message, hint)
    if math.prod(map(len, choices)) > MAX_LIST_ELEMENTS:
        message = f"the prefix can have more than {MAX_LIST_ELEMENTS} rows of `{name}`"
        blocks.reader.report(
            node, "limit-exceeded", message, "list fewer values, or add to `prefix`"
        )
        return []
    return list(itertools.product(*choices))


def check_enumerated_columns(context: ServiceContext) -> None:
    """A loop would miss a row whose key is outside the list type, so no insert may add one."""
    for (table, column), node in context.unlisted_keys.items():
        if (table, column) in context.enumerated_columns:
            message = (
                f"a `for_each` reads `{table}` by the listed values of `{column}`, "
                "and this key can have others"
            )
            hint = "give the field or column the same list type"
            context.reader.report(node, "literal-outside-list", message, hint)
