"""The tables of a database, as far as they concern a model. All names are in lower case."""

import itertools
import re
from collections.abc import Iterator
from dataclasses import dataclass, field

from retrycheck.conformance.declarations import FieldType
from retrycheck.conformance.findings import Finding
from retrycheck.conformance.sql.cursor import StatementError
from retrycheck.schema.locations import Location

_INTEGER_TYPES = {
    *("int", "integer", "tinyint", "smallint", "mediumint"),
    *("bigint", "int2", "int4", "int8", "serial"),
    *("smallserial", "bigserial", "serial2", "serial4", "serial8"),
}
_MAX_NAME_LENGTH = 63
# The collations that PostgreSQL provides are all deterministic.
_BUILT_IN_COLLATION = re.compile(
    r"c|c\..*|posix|default|ucs_basic|unicode|pg_.*|.*-x-icu|\w\w_\w\w\b.*"
)


@dataclass
class Column:
    """`is_generated` is true if the database gives each new row a new value."""

    type_name: str
    location: Location
    is_nullable: bool = True
    is_generated: bool = False
    literals: tuple[str, ...] = ()
    collation: str = ""


@dataclass
class Constraint:
    """A named object of a table: an index, a constraint or a trigger.

    `kind` is `primary`, `unique`, `trigger` or `other`. `restriction` says why a unique index
    is not simply one of `columns`. With `is_coarse`, it can reject a row that differs in them.
    `suffix` ends its default name. An index that `is_parent_only` needs one on each partition.
    `words` are those of a trigger's statement.
    """

    kind: str
    name: str
    columns: list[str]
    location: Location
    restriction: str = ""
    is_coarse: bool = False
    are_nulls_distinct: bool = True
    included_columns: list[str] = field(default_factory=list)
    collations: dict[str, str] = field(default_factory=dict)
    suffix: str = ""
    is_parent_only: bool = False
    is_inherited: bool = False
    words: frozenset[str] = frozenset()


@dataclass(eq=False)
class SqlTable:
    """`durability_defect` says why the table lacks transactions, or loses rows in a crash."""

    schema: str
    name: str
    location: Location
    columns: dict[str, Column] = field(default_factory=dict)
    constraints: list[Constraint] = field(default_factory=list)
    durability_defect: str = ""
    collation: str = ""
    parent: "SqlTable | None" = None

    def list_unique_indexes(self) -> list[Constraint]:
        return [item for item in self.constraints if item.kind in ("primary", "unique")]

    def get_column(self, name: str) -> Column:
        if name not in self.columns:
            raise StatementError(f"the table {self.name} has no column {name}")
        return self.columns[name]

    def find_constraint(self, name: str) -> Constraint | None:
        name = name[:_MAX_NAME_LENGTH]
        return next((c for c in self.constraints if c.name[:_MAX_NAME_LENGTH] == name), None)

    def rename_column(self, old_name: str, new_name: str) -> None:
        self.get_column(old_name)
        self.columns = {
            new_name if name == old_name else name: column for name, column in self.columns.items()
        }
        for item in self.constraints:
            for names in (item.columns, item.included_columns):
                names[:] = [new_name if name == old_name else name for name in names]
            if old_name in item.collations:
                item.collations[new_name] = item.collations.pop(old_name)

    def drop_column(self, name: str, is_mysql: bool) -> None:
        """PostgreSQL drops each index of the column, and MySQL removes the column from it."""
        self.get_column(name)
        del self.columns[name]
        self.constraints = [item for item in self.constraints if name not in item.included_columns]
        for item in [item for item in self.constraints if name in item.columns]:
            item.columns.remove(name)
            if not (is_mysql and item.columns):
                self.constraints.remove(item)

    def iter_default_names(self, item: Constraint, is_mysql: bool) -> Iterator[str]:
        for number in itertools.count():
            if is_mysql:
                first_name = item.columns[0] if item.columns else "functional_index"
                yield f"{first_name}_{number + 1}" if number else first_name
                continue
            table, label = self.name, f"{item.suffix}{number or ''}"
            columns = (
                "" if item.kind == "primary" else "_".join(item.columns + item.included_columns)
            )
            while len(table) + len(columns) + len(label) + 1 + bool(columns) > _MAX_NAME_LENGTH:
                is_table_longer = len(table) > len(columns)
                table, columns = (table[:-1], columns) if is_table_longer else (table, columns[:-1])
            yield "_".join(filter(None, (table, columns, label)))


@dataclass
class Catalog:
    """`findings` has the statements that were not understood.

    `routines` has the words of each function, and `events` has MySQL's scheduled ones.
    `schema_routines` are the functions that may change the schema.
    `collations` tells whether each that a script creates is deterministic.
    """

    is_mysql: bool
    tables: dict[tuple[str, str], SqlTable] = field(default_factory=dict)
    enumerations: dict[str, tuple[str, ...]] = field(default_factory=dict)
    view_names: set[str] = field(default_factory=set)
    domains: dict[str, Column] = field(default_factory=dict)
    findings: list[Finding] = field(default_factory=list)
    statement_count: int = 0
    routines: dict[str, frozenset[str]] = field(default_factory=dict)
    schema_routines: set[str] = field(default_factory=set)
    events: dict[str, Constraint] = field(default_factory=dict)
    collations: dict[str, bool] = field(default_factory=dict)

    def add_constraint(self, table: SqlTable, constraint: Constraint, suffix: str) -> None:
        """`suffix` ends the name that PostgreSQL gives to a constraint without one."""
        constraint.suffix = suffix
        if constraint.kind == "primary":
            constraint.name = "primary" if self.is_mysql else constraint.name
            for name in constraint.columns:
                table.get_column(name).is_nullable = False
        schema = table.schema or "public"
        others = (t for t in self.tables.values() if (t.schema or "public") == schema)
        tables = [table] if self.is_mysql or constraint.name else [table, *others]
        constraint.name = constraint.name or next(
            name
            for name in table.iter_default_names(constraint, self.is_mysql)
            if not any(each.find_constraint(name) for each in tables)
        )
        table.constraints.append(constraint)

    def list_partitions(self, table: SqlTable) -> list[SqlTable]:
        children = [each for each in self.tables.values() if each.parent is table]
        return [each for child in children for each in (child, *self.list_partitions(child))]

    def collect_words(self, code: Constraint) -> set[str]:
        """Return the words of a trigger or an event, and of the routines that it may call."""
        words, pending = set[str](), set(code.words)
        while pending:
            words.add(word := pending.pop())
            pending |= self.routines.get(word, frozenset()) - words
        return words

    def describe_coarse_equality(self, table: SqlTable, index: Constraint, name: str) -> str:
        """Return why `index` may take two different texts of the column `name` to be equal."""
        column = table.columns[name]
        collation = index.collations.get(name, column.collation)
        if column.type_name == "citext":
            return "the type citext"
        if self.is_mysql:
            is_text = any(part in column.type_name for part in ("char", "text"))
            is_exact = not is_text or collation.endswith(("_bin", "binary", "_as_cs"))
        else:
            is_built_in = not collation or _BUILT_IN_COLLATION.fullmatch(collation) is not None
            is_exact = self.collations.get(collation, is_built_in)
        return "" if is_exact else f"the collation {collation or 'of the server'}"

    def find_tables(self, qualified_name: str) -> list[SqlTable]:
        """A name without a schema matches in any schema."""
        schema, _, name = qualified_name.rpartition(".")
        tables = [table for table in self.tables.values() if table.name == name]
        if not schema:
            return tables
        return [table for table in tables if table.schema == schema] or [
            table for table in tables if not table.schema
        ]

    def has_index_name(self, table: SqlTable, name: str) -> bool:
        """Return whether `name` is unavailable for a new index of `table`.

        In PostgreSQL, the tables, views and indexes of a schema share one namespace.
        """
        if self.is_mysql:
            return table.find_constraint(name) is not None
        name = name[:_MAX_NAME_LENGTH]
        schemas = {
            other.schema
            for other in self.tables.values()
            if other.name == name
            or any(
                item.name[:_MAX_NAME_LENGTH] == name and item.kind != "trigger"
                for item in other.constraints
            )
        }
        if (table.schema or "public") in {schema or "public" for schema in schemas}:
            return True
        if name in self.view_names or "" in schemas or (schemas and not table.schema):
            raise StatementError(f"the schema of {table.name} may have a relation named {name}")
        return False

    def get_type(self, column: Column) -> FieldType:
        literals = column.literals or self.enumerations.get(column.type_name, ())
        if column.type_name in ("bool", "boolean"):
            kind = "bool"
        elif column.type_name in _INTEGER_TYPES:
            kind = "int"
        else:
            is_text = any(part in column.type_name for part in ("char", "text", "uuid"))
            kind = "string" if is_text and not literals else ""
        return FieldType(kind, column.is_nullable, literals, column.location)
