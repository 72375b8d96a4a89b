"""Lower each of the `unique_indexes` of a table to a table from its columns to the key of the row.

An insert writes the entries and then the row in one transaction. Any other statement reads the
entry and then uses the row. These two equal one access only if an entry never changes, so nothing
may update an indexed column or remove a row.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import Block, BlockCompiler
from retrycheck.model.compiler.contexts import ServiceContext, TableTypes
from retrycheck.model.compiler.scopes import Definition
from retrycheck.model.compiler.value_types import get_value_type
from retrycheck.model.declarations import Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    is_stable,
    join_conditions,
)
from retrycheck.model.rewriting import map_blocks
from retrycheck.model.steps import Delete, If, Insert, Let, Read, Step, Transaction, Update
from retrycheck.model.syntax.nodes import Node, get_entries
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.schema.locations import Location

_KEY_HINT = "or make the indexed columns the `key` of the table"


def compile_indexes(reader: NodeReader, node: Node, table: Table) -> dict[str, tuple[str, ...]]:
    """Return the columns of each index of the table at `node`."""
    entries = get_entries(node)
    nodes = reader.read_mapping(entries.get("unique_indexes"), "`unique_indexes`")
    indexes = {}
    for name, item in sorted(nodes.items()):
        reader.check_name(name, item, "an index")
        columns, known = reader.read_names(item), [*table.key, *table.columns]
        for column in (column for column in columns if column not in known):
            reader.report_unknown_name(columns[column], "a column of the table", column, known)
        if columns.keys() >= set(table.key):
            message = f"the index `{name}` has every column of the key, which is unique already"
            reader.report(item, "conflicting-keys", message, "remove it, and use `key`")
        elif columns and columns.keys() <= set(known):
            indexes[name] = tuple(columns)
    needs = {
        "`initial: absent`": table.initial == "absent",
        "a unique key": table.unique,
        "rows that stay, without `retention`": table.retention is None,
    }
    for need in (need for need, is_met in needs.items() if nodes and not is_met):
        location = entries["unique_indexes"].get_key_location()
        hint = f"change the table, and model the operations that insert its rows; {_KEY_HINT}"
        reader.report(location, "unsupported-construct", f"`unique_indexes` needs {need}", hint)
    return indexes


def compile_indexed_row(
    blocks: BlockCompiler, index: int, entries: Entries, kind: str
) -> tuple[str, TableTypes | None, tuple[Expression, ...], Definition]:
    """Like `compile_row`, for a statement with `index`. The key is that of the entry."""
    context, reader = blocks.context, blocks.reader
    name, table = context.find_table(entries[kind])
    index_name = reader.read_name(entries["index"])
    if table is None or index_name not in table.indexes or "key" not in entries:
        if table is not None and index_name and index_name not in table.indexes:
            noun = f"one of the `unique_indexes` of `{name}`"
            reader.report_unknown_name(entries["index"], noun, index_name, table.indexes)
        blocks.arguments.compile_key(entries.get("key"), "lock", "")
        return name, table, (), Definition("row")
    columns, indexed = context.infer_row_types(name, table), table.indexes[index_name]
    types = {column: get_value_type(item) for column, item in columns.items()}
    targets = [types[column] for column in indexed]
    key = blocks.arguments.compile_key(entries["key"], "table", f"{name}.{index_name}", targets)
    if len(key) != len(indexed):
        message = f"the index `{index_name}` needs {len(indexed)} value(s), not {len(key)}"
        hint = f"give a value for each of: {', '.join(indexed)}"
        reader.report(entries["key"], "key-arity", message, hint)
    blocks.indexed_steps[index] = index_name
    return name, table, tuple(term.expression for term in key), Definition("row", columns=types)


def iter_entry_tables(context: ServiceContext) -> Iterator[tuple[str, str, Table]]:
    """For each index, yield the name of its table, and the name and the table of its entries."""
    for name, types in context.tables.items():
        for index_name, indexed in types.indexes.items() if types else ():
            assert types is not None
            row, previous = context.infer_row_types(name, types), types.table.renamed_from
            columns = {key: row[key] for key in sorted(types.table.key) if key not in indexed}
            renamed_from = previous and _get_entry_table(previous, index_name)
            entries = Table(indexed, columns, "absent", renamed_from=renamed_from)
            yield name, _get_entry_table(name, index_name), entries


def add_index_accesses(blocks: BlockCompiler, steps: Block, isolation: str | None = None) -> Block:
    """`isolation` is that of the transaction around `steps`."""
    result: list[Step] = []
    for step in steps:
        if isinstance(step, Transaction):
            handler = step.on_error and add_index_accesses(blocks, step.on_error)
            body = add_index_accesses(blocks, step.steps, step.isolation)
            result.append(replace(step, steps=body, on_error=handler))
            continue
        step = map_blocks(step, lambda block: add_index_accesses(blocks, block, isolation))
        is_statement = isinstance(step, Read | Insert | Update | Delete)
        table = blocks.context.tables.get(getattr(step, "table", "")) if is_statement else None
        if table is None or not table.indexes or not _check_statement(blocks, step, table):
            result.append(step)
        elif isinstance(step, Insert):
            result += _InsertLowering(blocks, step, table).build_steps(isolation is not None)
        elif isinstance(step, Read | Update) and step.index in blocks.indexed_steps:
            result += _read_entry(blocks, step, table, isolation)
        else:
            result.append(step)
    return tuple(result)


def _get_entry_table(table: str, index_name: str) -> str:
    return f"index {index_name} of {table}"


def _check_statement(blocks: BlockCompiler, step: Step, table: TableTypes) -> bool:
    indexed = {column for columns in table.indexes.values() for column in columns}
    if isinstance(step, Delete):
        action, hint = "delete a row", f"set a status in place of the `delete`, {_KEY_HINT}"
    elif isinstance(step, Insert) and step.on_conflict == "update":
        action = "have `on_conflict: update`"
        hint = "write `on_conflict: ignore` and then an `update`, in one transaction"
    elif isinstance(step, Update) and (changed := indexed.intersection(step.assignments)):
        action = f"change the indexed column `{min(changed)}`"
        hint = "keep that column in a table of its own, whose `key` it is"
    else:
        key = getattr(step, "key", ())
        name = blocks.indexed_steps.get(step.index)
        return len(key) == len(table.indexes[name] if name else table.table.key)
    message = f"`{step.table}` has `unique_indexes`, so a step cannot {action}"
    blocks.reader.report(blocks.locations[step.index], "unsupported-construct", message, hint)
    return False


def _read_entry(
    blocks: BlockCompiler, step: Read | Update, table: TableTypes, isolation: str | None
) -> list[Step]:
    """Without an entry, the key of the row is `null`, which matches no row."""
    index_name, location = blocks.indexed_steps[step.index], blocks.locations[step.index]
    entry_table = _get_entry_table(step.table, index_name)
    binding = blocks.generate_name(f"{step.table}.{index_name}")
    is_locking = isinstance(step, Update) or step.for_update
    entry = Read(
        blocks.add_generated_step(location),
        entry_table,
        step.key,
        # At this level, only a locking read sees the latest commit, as the statement itself does.
        for_update=is_locking and isolation == "mysql_repeatable_read",
        binding=binding,
        bookkeeping=step.bookkeeping,
        lagging=isinstance(step, Read) and step.lagging,
    )
    key = tuple(BindingMember(binding, column) for column in table.table.key)
    return [entry, replace(step, key=key)]


class _InsertLowering:
    def __init__(self, blocks: BlockCompiler, step: Insert, table: TableTypes) -> None:
        self._blocks = blocks
        self._table = table
        self._location: Location = blocks.locations[step.index]
        self._bindings: list[tuple[str, Expression]] = []
        indexed = {column for columns in table.indexes.values() for column in columns}
        key = dict(zip(table.table.key, step.key, strict=True))
        key = {column: self._bind_value(step, column, value) for column, value in key.items()}
        values = {
            column: self._bind_value(step, column, value) if column in indexed else value
            for column, value in step.values.items()
        }
        self._step = replace(step, key=tuple(key.values()), values=values, on_error=None)
        self._handler = step.on_error
        self._columns = key | values

    def build_steps(self, is_in_transaction: bool) -> list[Step]:
        step, handler, after = self._step, self._handler, list[Step]()
        if handler is not None and step.binding is not None:
            # Unlike a transaction, a statement that raises an error binds nothing.
            inner, failed = map(self._blocks.generate_name, (step.binding, "has_failed"))
            handler = (self._build_let(failed, Constant(True)), *handler)
            has_succeeded = Binary("==", Binding(failed), Constant(None))
            after = [self._build_if(has_succeeded, self._build_let(step.binding, Binding(inner)))]
            step = replace(step, binding=inner)
        steps = self._insert_entries(step)
        if not is_in_transaction:
            steps = [Transaction(self._add_step(), tuple(steps), on_error=handler)]
        before = [Let(self._add_step(), tuple(self._bindings))] if self._bindings else []
        return [*before, *steps, *after]

    def _insert_entries(self, step: Insert) -> list[Step]:
        """A conflict that is ignored removes the entries that the statement has added."""
        steps: list[Step] = []
        removals: list[Step] = []
        successes: list[Expression] = []
        for name, indexed in self._table.indexes.items():
            key = tuple(self._columns.get(column, Constant(None)) for column in indexed)
            if Constant(None) in key:
                continue
            table = _get_entry_table(step.table, name)
            values = {
                c: self._columns[c] for c in sorted(self._table.table.key) if c not in indexed
            }
            entry = Insert(self._add_step(), table, key, values, bookkeeping=True)
            # Rows with `null` in an indexed column do not conflict, and have no entry.
            is_indexed: list[Expression] = [
                Binary("!=", part, Constant(None))
                for column, part in zip(indexed, key, strict=True)
                if self._is_optional(column)
            ]
            if step.on_conflict == "ignore":
                binding = self._blocks.generate_name(f"{step.table}.{name} is free")
                entry = replace(entry, on_conflict="ignore", binding=binding)
                is_added = Binary("==", Binding(binding), Constant(True))
                successes.append(
                    Binary("!=", Binding(binding), Constant(False)) if is_indexed else is_added
                )
                removal = Delete(self._add_step(), table, key, bookkeeping=True)
                removals.append(self._build_if(is_added, removal))
            steps.append(
                self._build_if(join_conditions(is_indexed), entry) if is_indexed else entry
            )
        if not successes:
            return [*steps, step]
        binding = step.binding or self._blocks.generate_name(f"{step.table} is inserted")
        branch = If(
            self._add_step(),
            join_conditions(successes),
            (replace(step, binding=binding),),
            (self._build_let(binding, Constant(False)),),
            note="",
        )
        is_ignored = Binary("==", Binding(binding), Constant(False))
        return [*steps, branch, self._build_if(is_ignored, *removals)]

    def _is_optional(self, column: str) -> bool:
        column_type = self._table.table.columns.get(column)
        is_optional = column_type is not None and column_type.optional
        return is_optional and self._blocks.scope.can_be_null(self._columns[column])

    def _bind_value(self, step: Insert, column: str, value: Expression) -> Expression:
        if is_stable(value):
            return value
        self._bindings.append((self._blocks.generate_name(f"{step.table}.{column}"), value))
        return Binding(self._bindings[-1][0])

    def _add_step(self) -> int:
        return self._blocks.add_generated_step(self._location)

    def _build_let(self, name: str, value: Expression) -> Let:
        return Let(self._add_step(), ((name, value),))

    def _build_if(self, condition: Expression, *steps: Step) -> If:
        return If(self._add_step(), condition, steps, note="")
