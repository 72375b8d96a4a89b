"""What can lose or change the rows of a table or an outbox, apart from the steps of a model."""

from collections.abc import Iterator

from retrycheck.conformance.bindings import OutboxBinding
from retrycheck.conformance.declarations import Service
from retrycheck.conformance.findings import Finding, format_names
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
        for trigger in _list_triggers(each):
            message = "A trigger, rule or policy of the table runs code that is not compared."
            name = f"{subject}: {trigger.name}"
            yield Finding(
                "unverified", "trigger", name, message, location, trigger.location, _TRIGGER_HINT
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
            columns = [table.columns[name] for name in index.columns]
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


def iter_indirect_writers(catalog: Catalog, modelled_names: set[str]) -> Iterator[Finding]:
    """Yield the events, and the triggers of other tables, whose code names a modelled table."""
    codes = [(f"event {name}", event) for name, event in catalog.events.items()]
    codes += (
        (f"table {table.name}: {trigger.name}", trigger)
        for table in catalog.tables.values()
        if table.name not in modelled_names and table.parent is None
        for trigger in _list_triggers(table)
    )
    for subject, code in codes:
        if names := sorted(catalog.collect_words(code) & modelled_names):
            message = f"Its code may change {', '.join(names)}, and is not compared."
            yield Finding(
                "unverified", "trigger", subject, message, None, code.location, _TRIGGER_HINT
            )


def _list_triggers(table: SqlTable) -> list[Constraint]:
    return [item for item in table.constraints if item.kind == "trigger"]
