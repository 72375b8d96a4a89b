"""Decides under which of its unique keys a table stores its rows, and which others need entries.

Rows are stored under the index that the steps use, if those that do work use no other key. That is
exact, and every analysis sees an ordinary table. A generated key that no step looks up never
conflicts, and needs nothing. Each other key gets a table from its columns to those of the stored
key.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.compiler.contexts import ServiceContext, TableTypes
from retrycheck.model.declarations import Poll, Table
from retrycheck.model.expressions import Binding, BindingMember, Expression, Fresh, iter_nodes
from retrycheck.model.steps import (
    Delete,
    Insert,
    Let,
    PrefixRead,
    Read,
    Step,
    TableStatement,
    Transaction,
    Update,
    get_expressions,
    iter_steps,
)
from retrycheck.model.syntax.nodes import Node, get_entries
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.schema.locations import Location

# The name of the `key` of a table among its indexes.
PRIMARY = ""
_KEY_HINT = "or let all steps use one index, and give the others `fresh()` values"


class IndexedSteps(NamedTuple):
    """The steps of one operation. `indexes` has the `index` of statements, by step index."""

    steps: tuple[Step, ...]
    indexes: Mapping[int, str]
    locations: list[Location]
    poll: Poll | None


@dataclass
class IndexLayout:
    """`keys` has the columns of each index, and `stored` names the one that rows are stored under.

    `entries` names those that have a table of entries. With `is_aliased`, an operation that does
    work updates a row, or reads what can change, through an entry.
    """

    table: str
    keys: dict[str, tuple[str, ...]]
    stored: str = PRIMARY
    entries: list[str] = field(default_factory=list)
    generated: set[str] = field(default_factory=set)
    has_removals: bool = False
    is_aliased: bool = False
    has_inserts: bool = False

    def get_entry_table(self, index_name: str, table: str | None = None) -> str:
        return f"{f'index {index_name}' if index_name else 'primary key'} of {table or self.table}"


def compile_indexes(reader: NodeReader, node: Node, table: Table) -> dict[str, tuple[str, ...]]:
    """Return the columns of each index of the table at `node`."""
    nodes = reader.read_mapping(get_entries(node).get("unique_indexes"), "`unique_indexes`")
    indexes = {}
    for name, item in sorted(nodes.items()):
        reader.check_name(name, item, "an index")
        columns, known = reader.read_names(item), [*table.key, *table.columns]
        for column in (column for column in columns if column not in known):
            reader.report_unknown_name(columns[column], "a column of the table", column, known)
        if not table.unique:
            message = "`unique_indexes` needs a unique key, and the table has `unique: false`"
            reader.report(item, "conflicting-keys", message, "make the index the `key`")
        elif columns.keys() >= set(table.key):
            message = f"the index `{name}` has every column of the key, which is unique already"
            reader.report(item, "conflicting-keys", message, "remove it, and use `key`")
        elif name and columns and columns.keys() <= set(known):
            indexes[name] = tuple(columns)
    return indexes


def find_source_row(
    steps: Iterable[Step], step: TableStatement, key: tuple[str, ...]
) -> str | None:
    """Return the binding of a row of the same table whose `key` columns are the key of `step`."""
    binding = getattr(step.key[0], "binding", None) if step.key else None
    if binding is None or step.key != tuple(BindingMember(binding, column) for column in key):
        return None
    definitions = (item for item in steps if getattr(item, "binding", None) == binding)
    is_row = all(isinstance(item, Read) and item.table == step.table for item in definitions)
    return binding if is_row else None


class _Use(NamedTuple):
    """`index_name` is `None` for an insert, and for an access to a row that was read before."""

    step: TableStatement | PrefixRead
    index_name: str | None
    location: Location
    is_query: bool
    generated_columns: set[str]
    read_columns: set[str]
    follows_insert: bool


def choose_layout(
    context: ServiceContext,
    name: str,
    types: TableTypes,
    node: Node,
    operations: list[IndexedSteps],
) -> IndexLayout:
    """Report each use of the table at `node` that the result does not cover."""
    table, layout = types.table, IndexLayout(name, {PRIMARY: types.table.key, **types.indexes})
    steps = (step for operation in operations for step in iter_steps(operation.steps))
    layout.has_removals = table.retention is not None or any(
        isinstance(step, Delete) and step.table == name for step in steps
    )
    uses = [use for operation in operations for use in _iter_uses(layout, operation)]
    inserts = [use for use in uses if isinstance(use.step, Insert)]
    layout.has_inserts = bool(inserts)
    layout.generated = generated = {
        index_name
        for index_name, columns in layout.keys.items()
        if all(not use.generated_columns.isdisjoint(columns) for use in inserts)
    }
    counts = Counter(use.index_name for use in uses if not use.is_query)
    is_enumerated = any(isinstance(use.step, PrefixRead) for use in uses) or any(
        operation.poll and operation.poll.table == name for operation in operations
    )
    candidates = [
        index_name
        for index_name, columns in types.indexes.items()
        if counts[index_name] or (PRIMARY in generated and index_name not in generated)
        if not any(table.columns[c].optional for c in columns if c in table.columns)
        if all({*table.key, *getattr(use.step, "values", ())} >= set(columns) for use in inserts)
    ]

    if candidates and not (counts[PRIMARY] or is_enumerated):
        layout.stored = max(candidates, key=counts.__getitem__)
    used = {use.index_name for use in uses}
    layout.entries = [
        n for n in layout.keys if n != layout.stored and (n in used or n not in generated)
    ]
    changed = {column for use in uses for column in getattr(use.step, "assignments", None) or ()}
    layout.is_aliased = any(
        not isinstance(use.step, Read)
        or use.step.for_update
        or use.read_columns & changed
        or not use.follows_insert
        for use in uses
        if use.index_name in layout.entries and not use.is_query
    ) or any(
        # `plain_forms` could not put this key in the place of the stored one.
        len(layout.keys[name]) > len(layout.keys[layout.stored])
        for name in layout.entries
        if name not in generated
    )
    _check_uses(context.reader, layout, table, node, uses)
    return layout


def _iter_uses(layout: IndexLayout, operation: IndexedSteps) -> Iterator[_Use]:
    steps = list(iter_steps(operation.steps))
    own = [
        s for s in steps if isinstance(s, TableStatement | PrefixRead) and s.table == layout.table
    ]
    is_query = bool(own) and not any(hasattr(s, "compensates") for s in steps)
    primary = layout.keys[PRIMARY]
    nodes = iter_nodes(value for step in (steps if own else ()) for value in get_expressions(step))
    members = [node for node in nodes if isinstance(node, BindingMember)]
    unconditional = [
        item
        for step in operation.steps
        for item in (
            step.steps if isinstance(step, Transaction) and step.on_error is None else [step]
        )
        if getattr(item, "on_error", None) is None
    ]
    inserted: list[dict[str, Expression]] = []
    for step in own:
        index_name: str | None = operation.indexes.get(step.index, PRIMARY)
        generated = set()
        if isinstance(step, Insert):
            index_name, values = None, dict(zip(primary, step.key, strict=False)) | step.values
            inserted += [values] if any(step is item for item in unconditional) else []
            generated = {c for c, value in values.items() if _is_generated(value, steps, own)}
        elif index_name == PRIMARY and not isinstance(step, PrefixRead):
            # A read cannot tell the row that it has read before from one that has replaced it.
            can_follow = not (isinstance(step, Read) and layout.has_removals)
            index_name = None if can_follow and find_source_row(steps, step, primary) else PRIMARY
        columns = layout.keys.get(index_name or PRIMARY, ())
        follows_insert = any(
            tuple(map(values.get, columns)) == getattr(step, "key", None) for values in inserted
        )
        read = {member.member for member in members if member.binding == step.binding}
        yield _Use(
            step,
            index_name,
            operation.locations[step.index],
            is_query,
            generated,
            read,
            follows_insert,
        )


def _is_generated(
    value: Expression, steps: list[Step], own: list[TableStatement | PrefixRead]
) -> bool:
    """Tell whether no other insert into the table can have `value`."""
    if not isinstance(value, Binding):
        return isinstance(value, Fresh)
    lets = (dict(step.bindings) for step in steps if isinstance(step, Let))
    definitions = [bindings[value.name] for bindings in lets if value.name in bindings]
    is_single = sum(isinstance(step, Insert) for step in own) == 1
    return is_single and set(map(type, definitions)) == {Fresh}


def _check_uses(
    reader: NodeReader, layout: IndexLayout, table: Table, node: Node, uses: list[_Use]
) -> None:
    """Reading an entry and then its row equals one access only if the entry never changes."""
    indexed = {column for columns in layout.keys.values() for column in columns}
    subject = f"`{layout.table}` has two unique keys that matter"
    for step, _, location, *_ in uses:
        is_upsert = isinstance(step, Insert) and step.on_conflict == "update"
        assigned = indexed.intersection(getattr(step, "assignments", None) or ())
        if is_upsert and layout.entries:
            message = f"{subject}, so a step cannot have `on_conflict: update`"
            hint = "write `on_conflict: ignore` and then an `update`, in one transaction"
        elif isinstance(step, Update | Insert) and assigned:
            message = f"a step cannot change `{min(assigned)}`, which is in `unique_indexes`"
            hint = "keep that column in a table of its own, whose `key` it is"
        elif isinstance(step, Delete) and layout.entries:
            message = f"{subject}, so a step cannot delete a row"
            hint = f"set a status in place of the `delete`, {_KEY_HINT}"
        else:
            continue
        reader.report(location, "unsupported-construct", message, hint)
    if layout.entries and (table.initial != "absent" or table.retention is not None):
        message = f"{subject}, so it needs `initial: absent`, and no `retention`"
        hint = f"model the operations that insert its rows, {_KEY_HINT}"
        location = get_entries(node)["unique_indexes"].get_key_location()
        reader.report(location, "unsupported-construct", message, hint)


def admit_absent_rows(layout: IndexLayout, table: Table) -> Table:
    """A row for each primary key is no row for each value of the index that an insert adds."""
    if layout.stored == PRIMARY or not layout.has_inserts or table.initial != "present":
        return table
    return replace(table, initial="any", initial_values={})


def build_tables(context: ServiceContext, layout: IndexLayout, table: Table) -> dict[str, Table]:
    """Return `table` under its stored key, and its tables of entries, by name."""
    types = context.tables[layout.table]
    assert types is not None
    row, key = context.infer_row_types(layout.table, types), layout.keys[layout.stored]
    tables = {
        layout.get_entry_table(name): Table(
            layout.keys[name],
            {column: row[column] for column in sorted(key) if column not in layout.keys[name]},
            "absent",
            renamed_from=table.renamed_from and layout.get_entry_table(name, table.renamed_from),
            role="index",
        )
        for name in layout.entries
    }
    tables[layout.table] = replace(
        table,
        key=key,
        columns={column: item for column, item in row.items() if column not in key},
        initial_values={c: item for c, item in table.initial_values.items() if c not in key},
        transitions={c: item for c, item in table.transitions.items() if c not in key},
        role="aliased" if layout.is_aliased else None,
    )
    return tables
