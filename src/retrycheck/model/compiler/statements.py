"""Compile table statements and transactions."""

from retrycheck.model import grammar
from retrycheck.model.compiler.arguments import Entries
from retrycheck.model.compiler.blocks import BlockCompiler
from retrycheck.model.compiler.contexts import TableTypes
from retrycheck.model.compiler.scopes import Definition
from retrycheck.model.compiler.value_types import (
    BOOLEAN,
    INTEGER,
)
from retrycheck.model.constructs.unique_indexes import compile_indexed_row
from retrycheck.model.expressions import Expression
from retrycheck.model.steps import (
    Delete,
    Insert,
    PrefixRead,
    Read,
    Step,
    Transaction,
    Update,
)
from retrycheck.model.syntax.reader import get_text

_WRITE_RESULT = Definition("value", BOOLEAN, is_write=True)


def compile_read(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    for_update = blocks.reader.read_boolean(entries.get("for_update"))
    lagging = blocks.reader.read_boolean(entries.get("lagging"))
    if for_update and (lagging or "prefix" in entries):
        message = f"a read with `{'lagging' if lagging else 'prefix'}` takes no lock"
        hint = "remove `for_update`; to lock a row, read it by `key` without `lagging`"
        blocks.report_option(entries["for_update"], "conflicting-keys", message, hint)
    if "prefix" in entries:
        return _compile_prefix_read(blocks, index, entries, lagging)
    _check_row_read(blocks, index, entries)
    start = blocks.start_statement(entries)
    name, table, key, row = _compile_row(blocks, index, entries, "read")
    binding = blocks.bind_result(entries, row)
    bookkeeping = blocks.read_marks(index, entries, table).bookkeeping
    handler = blocks.compile_handler(entries, start)
    return Read(index, name, key, for_update, binding, bookkeeping, lagging, handler)


def compile_insert(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    arguments = blocks.arguments
    start = blocks.start_statement(entries)
    name, table, key, row = _compile_row(blocks, index, entries, "insert")
    blocks.counts.add_step(index, entries)
    on_conflict = blocks.reader.read_choice(entries.get("on_conflict"), grammar.ON_CONFLICT)
    for option in ("where", "set"):
        if option in entries and on_conflict != "update":
            message = f"`{option}` on an `insert` needs `on_conflict: update`"
            hint = "add `on_conflict: update`; `values` holds the columns of a new row"
            blocks.report_option(entries[option], "conflicting-keys", message, hint)
    return Insert(
        index,
        name,
        key,
        arguments.compile_columns(entries.get("values"), table, None),
        on_conflict,
        arguments.compile_where(entries, row),
        arguments.compile_columns(entries["set"], table, row) if "set" in entries else None,
        blocks.bind_result(entries, _WRITE_RESULT),
        *blocks.read_marks(index, entries, table),
        blocks.compile_handler(entries, start),
    )


def compile_update(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    start = blocks.start_statement(entries)
    name, table, key, row = _compile_row(blocks, index, entries, "update")
    blocks.counts.add_step(index, entries)
    where = blocks.arguments.compile_where(entries, row)
    assignments = blocks.arguments.compile_columns(entries.get("set"), table, row)
    binding = blocks.bind_result(entries, _WRITE_RESULT)
    marks = blocks.read_marks(index, entries, table)
    handler = blocks.compile_handler(entries, start)
    return Update(index, name, key, assignments, where, binding, *marks, handler)


def compile_delete(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    start = blocks.start_statement(entries)
    name, table, key, row = _compile_row(blocks, index, entries, "delete")
    blocks.counts.add_step(index, entries)
    where = blocks.arguments.compile_where(entries, row)
    binding = blocks.bind_result(entries, _WRITE_RESULT)
    marks = blocks.read_marks(index, entries, table)
    return Delete(index, name, key, where, binding, *marks, blocks.compile_handler(entries, start))


def compile_transaction(blocks: BlockCompiler, index: int, entries: Entries) -> Step:
    reader = blocks.reader
    was_in_transaction, blocks.in_transaction = blocks.in_transaction, False
    if was_in_transaction:
        message = "a transaction is inside another transaction"
        hint = "move its steps into the outer transaction"
        reader.report(blocks.locations[index], "nested-transaction", message, hint)
    isolation = entries.get("isolation")
    if isolation and get_text(isolation).lower().replace(" ", "_") == "repeatable_read":
        message = "`repeatable_read` means different things in PostgreSQL and MySQL"
        hint = "write `snapshot` for PostgreSQL, or `mysql_repeatable_read` for MySQL"
        reader.report(isolation, "ambiguous-isolation", message, hint)
        isolation = None
    start = blocks.start_statement(entries)
    blocks.in_transaction = True
    steps = blocks.compile_block(entries["transaction"])
    blocks.in_transaction = was_in_transaction
    handler = blocks.compile_handler(entries, start)
    return Transaction(index, steps, reader.read_choice(isolation, grammar.ISOLATION), handler)


def _compile_row(
    blocks: BlockCompiler, index: int, entries: Entries, kind: str, option: str = "key"
) -> tuple[str, TableTypes | None, tuple[Expression, ...], Definition]:
    if blocks.frame.parameters:
        entries = entries | {kind: blocks.frame.resolve_table(entries[kind])}
    if "index" in entries and option == "prefix":
        message, hint = "a `read` has both `index` and `prefix`", "use `key` with `index`"
        blocks.report_option(entries["index"], "conflicting-keys", message, hint)
    elif "index" in entries and kind != "insert":
        return compile_indexed_row(blocks, index, entries, kind)
    return blocks.arguments.compile_row(entries, kind, option)


def _check_row_read(blocks: BlockCompiler, index: int, entries: Entries) -> None:
    # An unknown key is reported already, and is likely to be the missing one.
    if "key" not in entries and entries.keys() <= grammar.STEPS["read"].keys.keys():
        hint = "add `key` with one expression for each key column, or `prefix` to count rows"
        blocks.reader.report(
            blocks.locations[index], "missing-key", "the `read` step needs `key`", hint
        )
    for option in ("where", "sum"):
        if option in entries and "key" in entries:
            message = f"`{option}` on a `read` needs `prefix` instead of `key`"
            hint = "to test one row, bind it with `as` and use an `if` step"
            blocks.report_option(entries[option], "conflicting-keys", message, hint)


def _compile_prefix_read(
    blocks: BlockCompiler, index: int, entries: Entries, lagging: bool
) -> Step:
    start = blocks.start_statement(entries)
    name, table, prefix, row = _compile_row(blocks, index, entries, "read", "prefix")
    if "key" in entries:
        message = "a `read` has both `key` and `prefix`"
        hint = "use `key` for one row, or `prefix` to count rows"
        blocks.report_option(entries["key"], "conflicting-keys", message, hint)
    elif table is not None and not table.table.unique:
        message = f"`prefix` needs a unique key, and `{name}` has `unique: false`"
        hint = "add a key column that tells the rows apart, and remove `unique: false`"
        blocks.report_option(entries["prefix"], "conflicting-keys", message, hint)
    where = blocks.arguments.compile_where(entries, row)
    summand = None
    if "sum" in entries:
        term = blocks.parser.compile_value(entries["sum"], INTEGER, row)
        summand = term.expression
        if term.value_type.opaque:
            message = "`sum` must be an int, not an opaque string"
            blocks.reader.report(entries["sum"], "type-mismatch", message, "add an `int` column")
    for option, expression in (("where", where), ("sum", summand)):
        if expression is not None:
            blocks.parser.check_functions(
                entries[option], expression, f"the `{option}` of a prefix read"
            )
    members = {"count": INTEGER} | ({"sum": INTEGER} if "sum" in entries else {})
    binding = blocks.bind_result(entries, Definition("totals", columns=members))
    bookkeeping = blocks.read_marks(index, entries, table).bookkeeping
    handler = blocks.compile_handler(entries, start)
    return PrefixRead(index, name, prefix, where, summand, binding, bookkeeping, lagging, handler)
