"""Compare the tables of a model with a catalog, in both directions."""

import itertools
from collections.abc import Iterator

from retrycheck.conformance.bindings import (
    Bindings,
    OutboxBinding,
    TableBinding,
    list_outboxes,
    matches_any,
)
from retrycheck.conformance.declarations import Index, Service, Table
from retrycheck.conformance.field_types import compare_types
from retrycheck.conformance.findings import Comparison, Finding, format_count, format_names
from retrycheck.conformance.sql.catalog import Catalog, Constraint, SqlTable
from retrycheck.conformance.sql.table_defects import (
    iter_indirect_writers,
    iter_outbox_findings,
    iter_table_defects,
)
from retrycheck.schema.locations import Location

_EXACT_NUMBER_TYPES = ("numeric", "decimal", "dec", "money", "bit")
_APPROXIMATE_TYPES = ("real", "float", "float4", "float8", "double")
MIGRATION_TABLES = (
    *("alembic_version", "flyway_schema_history", "schema_migrations", "goose_db_version"),
    *("django_migrations", "databasechangelog*", "_prisma_migrations", "ar_internal_metadata"),
)


def compare_catalog(services: list[Service], catalog: Catalog, bindings: Bindings) -> Comparison:
    findings, bound_names = list(catalog.findings), set[str]()
    for service in services:
        service_binding = bindings.get_service(service.name)
        names = []
        for outbox in sorted(list_outboxes(service)):
            outbox_binding = service_binding.outboxes.get(outbox, OutboxBinding(outbox))
            names.append(outbox_binding.table.lower())
            findings += iter_outbox_findings(service, outbox, outbox_binding, catalog)
        for table in service.tables.values():
            binding = service_binding.get_table(table.name)
            names.append(binding.name)
            subject = f"table {service.name}.{table.name}"
            if len(candidates := catalog.find_tables(binding.name)) == 1:
                findings += _TableComparison(subject, table, binding, candidates[0]).iter_findings(
                    catalog
                )
                continue
            message = f"The schema has {len(candidates) or 'no'} tables named {binding.name}."
            hint = "Set its `name` in the bindings, or select the schema's service with --service."
            findings.append(
                Finding("mismatch", "missing-table", subject, message, table.location, hint=hint)
            )
        bound_names |= {name.rpartition(".")[2] for name in names}
    findings += iter_indirect_writers(catalog, bound_names)
    if other_names := [
        name
        for (_, name), table in catalog.tables.items()
        if not (name in bound_names or table.parent or is_ignored_table(name, bindings))
    ]:
        message = f"These tables are not in the model: {', '.join(other_names)}."
        findings.append(Finding("note", "unmodelled-tables", "schema", message))
    table_count = sum(len(service.tables) for service in services)
    summary = (
        f"SQL: {format_count(table_count, 'table')} compared with "
        f"{format_count(catalog.statement_count, 'statement')}, "
        f"read as {'MySQL' if catalog.is_mysql else 'PostgreSQL'}"
    )
    return Comparison(findings, [summary])


def is_ignored_table(name: str, bindings: Bindings) -> bool:
    return matches_any(name, MIGRATION_TABLES) or matches_any(name, bindings.ignore.tables)


def find_surrogate_keys(table: SqlTable) -> set[str]:
    """Return the unique columns to which the database gives a new value in each row."""
    indexes = (index for index in table.list_unique_indexes() if len(index.columns) == 1)
    return {index.columns[0] for index in indexes if table.columns[index.columns[0]].is_generated}


def _list_exact_indexes(table: SqlTable, columns: set[str]) -> list[Constraint]:
    indexes = table.list_unique_indexes()
    return [index for index in indexes if set(index.columns) == columns and not index.restriction]


class _TableComparison:
    def __init__(self, subject: str, table: Table, binding: TableBinding, actual: SqlTable) -> None:
        self._subject = subject
        self._table = table
        self._binding = binding
        self._actual = actual
        self._unique_indexes = [table.key] * table.is_unique + list(table.unique_indexes.values())

    def iter_findings(self, catalog: Catalog) -> Iterator[Finding]:
        yield from self._compare_columns(catalog)
        for index in self._unique_indexes:
            yield from self._check_declared_index(index, catalog)
        for table in (self._actual, *catalog.list_partitions(self._actual)):
            for actual_index in table.list_unique_indexes():
                if table is self._actual or not actual_index.is_inherited:
                    yield from self._check_actual_index(actual_index, table)
        yield from iter_table_defects(self._subject, self._table.location, self._actual, catalog)

    def _compare_columns(self, catalog: Catalog) -> Iterator[Finding]:
        table = self._table
        indexes = (i for i in self._actual.list_unique_indexes() if not i.are_nulls_distinct)
        null_safe_keys = [set(index.columns) for index in indexes]
        for name in table.list_column_names():
            column = self._actual.columns.get(self._binding.get_column_name(name))
            location = table.columns[name].location if name in table.columns else table.key.location
            if column is None:
                message = f"The table has no column {self._binding.get_column_name(name)}."
                hint = "Correct the name, or map it with `columns` in the bindings."
                yield self._create_finding(
                    "missing-column", name, message, location, self._actual.location, hint
                )
            elif name in table.key.columns and column.type_name in _APPROXIMATE_TYPES:
                message = f"The type {column.type_name} rounds different keys to one value."
                hint = "Use an exact type."
                yield self._create_finding("type", name, message, location, column.location, hint)
            elif name in table.key.columns and column.is_nullable:
                if self._get_columns(table.key) not in null_safe_keys:
                    message = "The key column can be null, and rows with null never conflict."
                    hint = "Add NOT NULL to the column."
                    yield self._create_finding(
                        "nullability", name, message, location, column.location, hint
                    )
            elif name in table.columns:
                declared, actual = table.columns[name], catalog.get_type(column)
                if declared.kind in ("int", "bool") and column.type_name not in _EXACT_NUMBER_TYPES:
                    actual = actual._replace(kind=actual.kind or column.type_name)
                yield from compare_types(f"{self._subject}: {name}", declared, actual)

    def _check_declared_index(self, index: Index, catalog: Catalog) -> Iterator[Finding]:
        columns, actual_indexes = self._get_columns(index), self._actual.list_unique_indexes()
        partitions = catalog.list_partitions(self._actual)
        exact = _list_exact_indexes(self._actual, columns)
        is_on_partitions = all(_list_exact_indexes(each, columns) for each in partitions)
        if exact := [item for item in exact if is_on_partitions or not item.is_parent_only]:
            for item, name in itertools.product(exact, sorted(columns)):
                if cause := catalog.describe_coarse_equality(self._actual, item, name):
                    yield Finding(
                        "unverified",
                        "collation",
                        f"{self._subject}: {name}",
                        f"Under {cause}, the index {item.name} may take `a` for `A`.",
                        index.location,
                        item.location,
                        "Use a binary collation. If no two values differ only in case or accents, "
                        "`accept` this in the bindings.",
                    )
            return
        message = f"The table has no unique index on exactly {format_names(index.columns)}."
        location = self._actual.location
        if similar := [item for item in actual_indexes if columns <= set(item.columns)]:
            location = similar[0].location
            restriction = similar[0].restriction or (
                "is missing on a partition" if set(similar[0].columns) == columns else ""
            )
            restriction = restriction or f"is on {format_names(similar[0].columns)}"
            message += f" The index {similar[0].name} {restriction}."
        hint = "Add the index. Otherwise model the real key, or declare `unique: false`."
        yield self._create_finding(
            "missing-unique-index",
            format_names(index.columns),
            message,
            index.location,
            location,
            hint,
        )

    def _check_actual_index(self, index: Constraint, table: SqlTable) -> Iterator[Finding]:
        columns = set(index.columns)
        modelled = set(map(self._binding.get_column_name, self._table.list_column_names()))
        generated = {name for name in columns if table.columns[name].is_generated}
        is_new_in_each_row = (
            generated | {self._binding.surrogate_key.lower()}
        ) & columns - modelled
        # An index on more columns than a declared one rejects no further row.
        keys = list(map(self._get_columns, self._unique_indexes))
        if not index.are_nulls_distinct:
            # The model's other indexes admit any number of rows with null.
            required = {name for name in columns if not table.columns[name].is_nullable}
            keys = [k for k in keys if k <= required or k == self._get_columns(self._table.key)]
        if is_new_in_each_row or (not index.is_coarse and any(key <= columns for key in keys)):
            return
        restriction = f", which {index.restriction}," if index.restriction else ""
        message = (
            f"The unique index {index.name} on {format_names(index.columns)}{restriction} "
            "rejects rows that the model can insert."
        )
        hint = (
            "Declare it in `unique_indexes`, or as the `key`. If the code generates its value "
            "for each row, name the column as `surrogate_key` in the bindings."
        )
        name = format_names(index.columns)
        yield self._create_finding(
            "undeclared-unique-index", name, message, self._table.key.location, index.location, hint
        )

    def _get_columns(self, index: Index) -> set[str]:
        return set(map(self._binding.get_column_name, index.columns))

    def _create_finding(
        self,
        code: str,
        member: str,
        message: str,
        location: Location | None,
        source_location: Location,
        hint: str,
    ) -> Finding:
        subject = f"{self._subject}: {member}" if member else self._subject
        location = location or self._table.location
        return Finding("mismatch", code, subject, message, location, source_location, hint)
