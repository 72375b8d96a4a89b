"""Lower the statements on a table with `unique_indexes`, under its layout from `index_layouts`.

An insert writes the entries and then the row in one transaction. A statement whose key has entries
reads its entry, and then uses the row.
"""

import functools
from collections.abc import Mapping

from msgspec.structs import replace

from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import Block, BlockCompiler
from retrycheck.model.compiler.contexts import TableTypes
from retrycheck.model.compiler.scopes import Definition
from retrycheck.model.compiler.value_types import get_value_type
from retrycheck.model.constructs.index_layouts import PRIMARY, IndexLayout, find_source_row
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    is_stable,
    join_conditions,
)
from retrycheck.model.rewriting import map_blocks
from retrycheck.model.steps import (
    Delete,
    If,
    Insert,
    Let,
    Read,
    Step,
    TableStatement,
    Transaction,
    Update,
    iter_steps,
    map_steps,
)
from retrycheck.schema.locations import Location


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


def reuse_index_keys(blocks: BlockCompiler, steps: Block) -> Block:
    """Let a write of a row that was read by an index use that index, and test its primary key.

    A workflow needs that, since its history keeps the members of a read but not their row.
    """
    all_steps = list(iter_steps(steps))

    def convert_step(step: Step) -> Step:
        if not isinstance(step, Update | Delete) or step.index in blocks.indexed_steps:
            return step
        types = blocks.context.tables.get(step.table)
        row = types and types.indexes and find_source_row(all_steps, step, types.table.key)
        reads = [item for item in all_steps if isinstance(item, Read) and item.binding == row]
        if not (types and row) or len(reads) != 1 or reads[0].index not in blocks.indexed_steps:
            return step
        if not all(isinstance(part, InputField | Constant) for part in reads[0].key):
            return step
        blocks.indexed_steps[step.index] = blocks.indexed_steps[reads[0].index]
        return replace(_restrict_to_key(step, types.table.key, step.key), key=reads[0].key)

    return map_steps(steps, convert_step) if blocks.indexed_steps else steps


def lower_statements(
    blocks: BlockCompiler, steps: Block, layouts: Mapping[str, IndexLayout]
) -> Block:
    all_steps = list(iter_steps(steps))

    def convert_block(block: Block, isolation: str | None) -> Block:
        """`isolation` is that of the transaction around `block`."""
        result: list[Step] = []
        for step in block:
            if isinstance(step, Transaction):
                handler = step.on_error and convert_block(step.on_error, None)
                body = convert_block(step.steps, step.isolation)
                result.append(replace(step, steps=body, on_error=handler))
                continue
            step = map_blocks(step, lambda inner: convert_block(inner, isolation))
            if not isinstance(step, TableStatement) or step.table not in layouts:
                result.append(step)
            elif isinstance(step, Insert):
                lowering = _InsertLowering(blocks, step, layouts[step.table])
                result += lowering.build_steps(isolation is not None)
            else:
                result += _lower_access(blocks, step, layouts[step.table], isolation, all_steps)
        return tuple(result)

    return convert_block(steps, None)


def _lower_access(
    blocks: BlockCompiler,
    step: Read | Update | Delete,
    layout: IndexLayout,
    isolation: str | None,
    all_steps: list[Step],
) -> list[Step]:
    """Without an entry, the key of the row is `null`, which matches no row."""
    index_name, stored = blocks.indexed_steps.get(step.index, PRIMARY), layout.keys[layout.stored]
    if index_name == layout.stored:
        return [step]
    primary = layout.keys[PRIMARY]
    if index_name == PRIMARY and (row := find_source_row(all_steps, step, primary)):
        if layout.has_removals and not isinstance(step, Read):
            step = _restrict_to_key(step, primary, step.key)
        return [replace(step, key=tuple(BindingMember(row, column) for column in stored))]
    binding = blocks.generate_name(entry_table := layout.get_entry_table(index_name))
    is_locking = not isinstance(step, Read) or step.for_update
    entry = Read(
        blocks.add_generated_step(blocks.locations[step.index]),
        entry_table,
        step.key,
        # At this level, only a locking read sees the latest commit, as the statement itself does.
        for_update=is_locking and isolation == "mysql_repeatable_read",
        binding=binding,
        bookkeeping=step.bookkeeping,
        lagging=isinstance(step, Read) and step.lagging,
    )
    access = replace(step, key=tuple(BindingMember(binding, column) for column in stored))
    if index_name not in layout.generated:
        return [entry, access]
    # The entry of a generated key stays if its insert conflicts, and then names the row of another.
    if not isinstance(access, Read):
        return [entry, _restrict_to_key(access, layout.keys[index_name], step.key)]
    row, location = blocks.generate_name(step.table), blocks.locations[step.index]
    read = replace(
        entry, index=blocks.add_generated_step(location), table=step.table, key=access.key
    )
    columns = (BindingMember(row, column) for column in layout.keys[index_name])
    is_own = join_conditions(map(functools.partial(Binary, "=="), columns, step.key))
    branch = If(
        blocks.add_generated_step(location), is_own, (access,), note="", is_transparent=True
    )
    return [entry, replace(read, binding=row), branch]


def _restrict_to_key(
    step: Update | Delete, columns: tuple[str, ...], key: tuple[Expression, ...]
) -> Update | Delete:
    tests = map(functools.partial(Binary, "=="), map(RowColumn, columns), key)
    return replace(step, where=join_conditions(filter(None, (*tests, step.where))))


class _InsertLowering:
    def __init__(self, blocks: BlockCompiler, step: Insert, layout: IndexLayout) -> None:
        self._blocks = blocks
        self._layout = layout
        self._location: Location = blocks.locations[step.index]
        self._bindings: list[tuple[str, Expression]] = []
        self._handler = step.on_error
        stored, primary = layout.keys[layout.stored], layout.keys[PRIMARY]
        # An upsert without `set` assigns its `values`, which must not include a key.
        keeps_key = step.on_conflict == "update" and step.assignments is None
        repeated = {c for name in layout.entries for c in (*layout.keys[name], *stored)}
        repeated.update(step.values if keeps_key else ())
        self._columns = {
            column: self._bind_value(step, column, value) if column in repeated else value
            for column, value in (dict(zip(primary, step.key, strict=True)) | step.values).items()
        }
        values = {c: self._columns[c] for c in sorted(self._columns) if c not in stored}
        indexed = {column for columns in layout.keys.values() for column in columns}
        assignments = {column: value for column, value in values.items() if column not in indexed}
        self._step = replace(
            step,
            key=tuple(self._columns[column] for column in stored),
            values=values,
            assignments=assignments if keeps_key else step.assignments,
        )

    def build_steps(self, is_in_transaction: bool) -> list[Step]:
        before: list[Step] = (
            [Let(self._add_step(), tuple(self._bindings))] if self._bindings else []
        )
        names = self._layout.entries
        before += filter(None, (self._build_entry(n) for n in names if n in self._layout.generated))
        if self._layout.generated.issuperset(names):
            return [*before, self._step]
        step, handler, after = replace(self._step, on_error=None), self._handler, list[Step]()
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
        return [*before, *steps, *after]

    def _insert_entries(self, step: Insert) -> list[Step]:
        """A conflict that is ignored removes the entries that the statement has added."""
        layout, steps, removals = self._layout, list[Step](), list[Step]()
        successes: list[Expression] = []
        for name in (name for name in layout.entries if name not in layout.generated):
            if (entry := self._build_entry(name)) is None:
                continue
            indexed, table, key = layout.keys[name], entry.table, entry.key
            # Rows with `null` in an indexed column do not conflict, and have no entry.
            is_indexed: list[Expression] = [
                Binary("!=", self._columns[column], Constant(None))
                for column in filter(self._is_optional, indexed)
            ]
            if step.on_conflict == "ignore":
                binding = self._blocks.generate_name(f"{table} is free")
                entry = replace(entry, on_conflict="ignore", binding=binding)
                is_added = Binary("==", Binding(binding), Constant(True))
                is_free = Binary("!=", Binding(binding), Constant(False))
                successes.append(is_free if is_indexed else is_added)
                removal = Delete(self._add_step(), table, key, bookkeeping=True)
                removals.append(self._build_if(is_added, removal))
            steps.append(
                self._build_if(join_conditions(is_indexed), entry) if is_indexed else entry
            )
        if not successes:
            return [*steps, step]
        is_certain = layout.stored in layout.generated and len(successes) == 1
        if is_certain and step.binding is None:
            return [*steps, self._build_if(successes[0], step)]
        binding = step.binding or self._blocks.generate_name(f"{step.table} is inserted")
        branch = self._build_if(join_conditions(successes), replace(step, binding=binding))
        steps.append(replace(branch, else_steps=(self._build_let(binding, Constant(False)),)))
        is_ignored = Binary("==", Binding(binding), Constant(False))
        return steps if is_certain else [*steps, self._build_if(is_ignored, *removals)]

    def _build_entry(self, name: str) -> Insert | None:
        layout, indexed = self._layout, self._layout.keys[name]
        key = tuple(self._columns.get(column, Constant(None)) for column in indexed)
        if Constant(None) in key:
            return None
        columns = sorted(set(layout.keys[layout.stored]).difference(indexed))
        values = {column: self._columns[column] for column in columns}
        return Insert(self._add_step(), layout.get_entry_table(name), key, values, bookkeeping=True)

    def _is_optional(self, column: str) -> bool:
        types = self._blocks.context.tables[self._layout.table]
        column_type = types.table.columns.get(column) if types else None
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
        return If(self._add_step(), condition, steps, note="", is_transparent=True)
