"""Compare the tables of a model with a catalog, in both directions."""

import itertools
from collections.abc import Iterator

from retrycheck.conformance.bindings import (
    Bindings,
    OutboxBinding,
    TableBinding,
    list_outboxes,
    matches_any,
    normalize_name,
)
from retrycheck.conformance.declarations import Index, Service, Table
from retrycheck.conformance.documents import get_text, list_texts
from retrycheck.conformance.field_types import compare_types
from retrycheck.conformance.findings import Comparison, Finding, format_count, format_names
from retrycheck.conformance.procedures import iter_step_nodes
from retrycheck.conformance.sql.catalog import (
    INTEGER_TYPES,
    TEXT_TYPES,
    Catalog,
    Column,
    Constraint,
    SqlTable,
)
from retrycheck.conformance.sql.table_defects import (
    iter_cascade_findings,
    iter_indirect_writers,
    iter_outbox_findings,
    iter_refused_topics,
    iter_table_defects,
)
from retrycheck.model.syntax.nodes import Node
from retrycheck.schema.locations import Location

_EXACT_NUMBER_TYPES = ("numeric", "decimal", "dec", "money", "bit")
_APPROXIMATE_TYPES = ("real", "float", "float4", "float8", "double")
_KEY_TYPES = (*INTEGER_TYPES, *TEXT_TYPES, "uuid", "bytea", "binary", "varbinary")
# These round, so they fit a part of a key, such as a period, but no identifier.
_KEY_PART_TYPES = (
    *("bool", "boolean", "numeric", "decimal", "date", "datetime", "timestamp", "timestamptz"),
    "year",
)
MIGRATION_TABLES = (
    *("alembic_version", "flyway_schema_history", "schema_migrations", "goose_db_version"),
    *("django_migrations", "databasechangelog*", "_prisma_migrations", "ar_internal_metadata"),
)


def compare_catalog(services: list[Service], catalog: Catalog, bindings: Bindings) -> Comparison:
    findings, bound_names = list(catalog.findings), set[str]()
    subjects, permanent_tables = dict[SqlTable, str](), set[SqlTable]()
    for service in services:
        service_binding = bindings.get_service(service.name)
        names = []
        for outbox in sorted(list_outboxes(service)):
            outbox_binding = service_binding.outboxes.get(outbox, OutboxBinding(outbox))
            names.append(outbox_binding.table.lower())
            findings += iter_outbox_findings(service, outbox, outbox_binding, catalog)
            findings += iter_refused_topics(service, outbox, outbox_binding, catalog, bindings)
            subject = f"outbox {service.name}.{outbox}"
            subjects |= dict.fromkeys(catalog.find_tables(names[-1]), subject)
        for table in service.tables.values():
            binding = service_binding.get_table(table.name)
            names.append(binding.name)
            subject = f"table {service.name}.{table.name}"
            if len(candidates := catalog.find_tables(binding.name)) == 1:
                findings += _TableComparison(service, table, binding, candidates[0]).iter_findings(
                    catalog
                )
                subjects[candidates[0]] = subject
                if not (table.has_retention or _list_steps(service, "delete", table)):
                    permanent_tables.add(candidates[0])
                continue
            message = f"The schema has {len(candidates) or 'no'} tables named {binding.name}."
            hint = "Set its `name` in the bindings, or select the schema's service with --service."
            findings.append(
                Finding("mismatch", "missing-table", subject, message, table.location, hint=hint)
            )
        bound_names |= {name.rpartition(".")[2] for name in names}
    findings += iter_cascade_findings(catalog, subjects, permanent_tables)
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


def _list_steps(service: Service, kind: str, table: Table) -> list[Node]:
    steps = (s for item in service.operations.values() for s in iter_step_nodes(item.steps))
    return [step for step in steps if get_text(step, kind) == table.name]


def is_ignored_table(name: str, bindings: Bindings) -> bool:
    return matches_any(name, MIGRATION_TABLES) or matches_any(name, bindings.ignore.tables)


def find_surrogate_keys(table: SqlTable) -> set[str]:
    """Return the unique columns to which the database gives a new value in each row."""
    indexes = (i for i in table.list_unique_indexes() if len(i.columns) == 1 and not i.restriction)
    return {index.columns[0] for index in indexes if table.columns[index.columns[0]].is_generated}


def _list_exact_indexes(table: SqlTable, columns: set[str]) -> list[Constraint]:
    indexes = table.list_unique_indexes()
    return [index for index in indexes if set(index.columns) == columns and not index.restriction]


class _TableComparison:
    def __init__(
        self, service: Service, table: Table, binding: TableBinding, actual: SqlTable
    ) -> None:
        self._subject = f"table {service.name}.{table.name}"
        self._inserts = _list_steps(service, "insert", table)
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
                continue
            yield from self._check_admitted_values(name, location)
            yield from self._check_stored_value(name, column, location, catalog)
            if name in table.key.columns and column.is_nullable:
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

    def _check_admitted_values(self, name: str, location: Location) -> Iterator[Finding]:
        declared = self._table.columns[name].literals if name in self._table.columns else ()
        for check in self._actual.constraints:
            if check.literals and check.columns == [self._binding.get_column_name(name)]:
                admitted = set(map(normalize_name, check.literals))
                if refused := [text for text in declared if normalize_name(text) not in admitted]:
                    message = f"The check {check.name} refuses {format_names(refused)}."
                    hint = "List the same values in the model."
                    yield self._create_finding(
                        "values", name, message, location, check.location, hint
                    )

    def _check_stored_value(
        self, name: str, column: Column, location: Location, catalog: Catalog
    ) -> Iterator[Finding]:
        """Yield the reasons for which the column may not hold the value that a step gives it."""
        keys = [i.columns for i in (self._table.key, *self._unique_indexes) if name in i.columns]
        is_known = column.type_name in _KEY_TYPES or catalog.get_type(column).literals
        is_part = column.type_name in _KEY_PART_TYPES and (name,) not in keys
        subject, source = f"{self._subject}: {name}", column.location
        if column.is_computed and (not column.is_identity or self._is_inserted_from_input(name)):
            message = "The database computes this column, so it does not hold what a step writes."
            hint = "Model the columns that the code writes."
            yield Finding("mismatch", "generated-column", subject, message, location, source, hint)
        elif keys and column.type_name in _APPROXIMATE_TYPES:
            message = f"The type {column.type_name} rounds different keys to one value."
            yield Finding(
                "mismatch", "type", subject, message, location, source, "Use an exact type."
            )
        elif keys and not (is_known or is_part):
            message = f"The type {column.type_name} may take two different keys to be equal."
            hint = "If it does not, `accept` this in the bindings."
            yield Finding("unverified", "type", subject, message, location, source, hint)

    def _is_inserted_from_input(self, name: str) -> bool:
        for step in self._inserts:
            keys = dict(zip(self._table.key.columns, list_texts(step, "key"), strict=False))
            if "input." in keys.get(name, get_text(step, "values", name)):
                return True
        return False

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
        if not index.is_coarse and (is_new_in_each_row or any(key <= columns for key in keys)):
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
