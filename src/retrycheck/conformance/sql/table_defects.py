"""What can lose or change the rows of a table or an outbox, apart from the steps of a model."""

from collections.abc import Iterator
from pathlib import Path

from retrycheck.conformance.bindings import Bindings, OutboxBinding
from retrycheck.conformance.declarations import Service
from retrycheck.conformance.documents import get_text
from retrycheck.conformance.findings import Finding, format_names
from retrycheck.conformance.procedures import iter_step_nodes
from retrycheck.conformance.sql.catalog import Catalog, Constraint, SqlTable
from retrycheck.schema.locations import Location

_TRIGGER_HINT = "If the steps cover what it does, `accept` this in the bindings."


def iter_table_defects(
    subject: str, location: Location, table: SqlTable, catalog: Catalog
) -> Iterator[Finding]:
    for each in (table, *catalog.list_partitions(table)):
        if defect := each.durability_defect:
            message = f"The {'table' if each is table else f'partition {each.name}'} {defect}."
            hint = "Use a durable, transactional table."
            yield Finding("mismatch", "durability", subject, message, location, each.location, hint)
        tokens = [column.unknown_option for column in each.columns.values()]
        tokens += (index.unknown_option for index in each.list_unique_indexes())
        for token in filter(None, (*each.unknown_options, *tokens)):
            yield Finding(
                "unverified",
                "option",
                f"{subject}: {token.text[:40].lower()}",
                "This option of the table, a column or a unique index is not understood.",
                location,
                token.get_location(),
                "If it loses no row and changes no key or value, `accept` this in the bindings.",
            )
        for source in each.truncations:
            yield Finding(
                "unverified",
                "truncation",
                f"{subject}: {Path(source.file).name}",
                "This migration deletes all rows, which the model takes to stay.",
                location,
                source,
                "If no input that needs one can still arrive, `accept` this in the bindings.",
            )
        for trigger in _list_triggers(each):
            message = "A trigger, rule or policy of the table runs code that is not compared."
            name = f"{subject}: {trigger.name}"
            yield Finding(
                "unverified", "trigger", name, message, location, trigger.location, _TRIGGER_HINT
            )


def iter_cascade_findings(
    catalog: Catalog, subjects: dict[SqlTable, str], permanent_tables: set[SqlTable]
) -> Iterator[Finding]:
    """`subjects` has the modelled tables and outboxes. No step deletes from `permanent_tables`."""
    for table, subject in subjects.items():
        tables = (table, *catalog.list_partitions(table))
        for key in (item for each in tables for item in each.constraints):
            parent = key.referenced_table
            is_dropped = parent is not None and parent not in catalog.tables.values()
            if key.delete_action and not is_dropped and parent not in permanent_tables:
                yield Finding(
                    "unverified",
                    "cascade",
                    f"{subject}: {format_names(key.columns)}",
                    f"With ON DELETE {key.delete_action}, a deletion elsewhere changes its rows.",
                    None,
                    key.location,
                    "If no row is deleted while an input can still arrive, `accept` this.",
                )


def iter_outbox_findings(
    service: Service, outbox: str, binding: OutboxBinding, catalog: Catalog
) -> Iterator[Finding]:
    subject, location = f"outbox {service.name}.{outbox}", service.location
    table_name = binding.table.lower()
    if len(tables := catalog.find_tables(table_name)) != 1:
        message = f"The schema has {len(tables) or 'no'} tables named {table_name}."
        hint = "Set its `table` under `outboxes` in the bindings."
        yield Finding("unverified", "missing-table", subject, message, location, hint=hint)
        return
    for name in filter(None, (binding.topic_column, binding.message_column)):
        if name.lower() not in tables[0].columns:
            message = f"The table has no column {name}."
            yield Finding(
                "mismatch", "missing-column", subject, message, location, tables[0].location
            )
    yield from iter_table_defects(subject, location, tables[0], catalog)
    for table in (*tables, *catalog.list_partitions(tables[0])):
        for index in table.list_unique_indexes():
            columns = [table.columns[name] for name in index.columns if not index.is_coarse]
            is_random_key = index.kind == "primary" and [c.type_name for c in columns] == ["uuid"]
            if not (is_random_key or index.is_inherited or any(c.is_generated for c in columns)):
                yield Finding(
                    "unverified",
                    "undeclared-unique-index",
                    f"{subject}: {format_names(index.columns)}",
                    f"The unique index {index.name} may reject a message.",
                    location,
                    index.location,
                    "If the code gives each message a new value, `accept` this in the bindings.",
                )


def iter_refused_topics(
    service: Service, outbox: str, binding: OutboxBinding, catalog: Catalog, bindings: Bindings
) -> Iterator[Finding]:
    """Compare the topics of the steps with the type and the checks of the `topic_column`."""
    steps = (s for item in service.operations.values() for s in iter_step_nodes(item.steps))
    topics = {get_text(step, "publish") for step in steps if get_text(step, "outbox") == outbox}
    name, subject = binding.topic_column.lower(), f"outbox {service.name}.{outbox}"
    for table in catalog.find_tables(binding.table.lower()):
        if column := table.columns.get(name):
            value_lists = [item.literals for item in table.constraints if item.columns == [name]]
            for values in filter(None, (catalog.get_type(column).literals, *value_lists)):
                if refused := sorted(topics - {"", *map(bindings.find_topic, values)}):
                    message = f"The column {name} refuses the topics {format_names(refused)}."
                    yield Finding(
                        "mismatch", "values", subject, message, service.location, column.location
                    )


def iter_indirect_writers(catalog: Catalog, modelled_names: set[str]) -> Iterator[Finding]:
    """Yield the events, and the triggers of other tables, that may change a modelled table."""
    codes = list(catalog.events.items())
    codes += (
        (f"table {table.name}: {trigger.name}", trigger)
        for table in catalog.tables.values()
        if table.name not in modelled_names and _get_root(table).name not in modelled_names
        for trigger in _list_triggers(table)
    )
    for subject, trigger in codes:
        code = catalog.collect_code(trigger.code, by_calls=False)
        if names := sorted(code.words & modelled_names) or ["any table"] * code.is_dynamic:
            message = f"Its code may change {', '.join(names)}, and is not compared."
            yield Finding(
                "unverified", "trigger", subject, message, None, trigger.location, _TRIGGER_HINT
            )


def _get_root(table: SqlTable) -> SqlTable:
    return table if table.parent is None else _get_root(table.parent)


def _list_triggers(table: SqlTable) -> list[Constraint]:
    return [item for item in table.constraints if item.kind == "trigger"]
