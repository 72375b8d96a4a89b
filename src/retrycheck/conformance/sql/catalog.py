"""The tables of a database, as far as they concern a model. All names are in lower case."""

import itertools
import re
from collections.abc import Iterator
from dataclasses import dataclass, field

from retrycheck.conformance.declarations import FieldType
from retrycheck.conformance.findings import Finding
from retrycheck.conformance.sql.cursor import StatementError
from retrycheck.conformance.sql.routines import Code
from retrycheck.conformance.sql.scripts import Token
from retrycheck.schema.locations import Location

INDEX_KINDS = ("primary", "unique", "other")
CONSTRAINT_KINDS = ("primary", "unique", "foreign", "check")
SERIAL_TYPES = ("serial", "smallserial", "bigserial", "serial2", "serial4", "serial8")
INTEGER_TYPES = (
    *("int", "integer", "tinyint", "smallint", "mediumint", "bigint", "int2", "int4", "int8"),
    *SERIAL_TYPES,
)
TEXT_TYPES = (
    *("text", "tinytext", "mediumtext", "longtext", "citext", "char", "character", "varchar"),
    *("bpchar", "nchar", "nvarchar"),
)
_MAX_NAME_LENGTH = 63
# The collations that PostgreSQL provides are all deterministic.
_BUILT_IN_COLLATION = re.compile(
    r"c|c\..*|posix|default|ucs_basic|unicode|pg_.*|.*-x-icu|\w\w_\w\w\b.*"
)


@dataclass
class Column:
    """`is_generated` is true if the database gives each new row a new value.

    If it `is_computed`, the database refuses or replaces the value that a statement gives it.
    `calls` are the functions in its definition.
    """

    type_name: str
    location: Location
    is_nullable: bool = True
    is_generated: bool = False
    literals: tuple[str, ...] = ()
    collation: str = ""
    is_identity: bool = False
    is_computed: bool = False
    is_required_by_domain: bool = False
    calls: frozenset[str] = frozenset()
    spelling: str = ""
    unknown_option: Token | None = None


@dataclass(eq=False)
class Constraint:
    """A named object of a table: an index, a constraint or a trigger.

    `kind` is `trigger`, or one of `INDEX_KINDS` or `CONSTRAINT_KINDS`. `restriction` says why a
    unique index is not simply one of `columns`. With `is_coarse`, it can reject a row that differs
    in them. It is also dropped with one of `included_columns` or `predicate_columns`. `name_parts`
    and `suffix` make its default name. An index that `is_parent_only` needs one on each partition.
    `delete_action` is what a foreign key does when a row of `referenced_table` is deleted.
    `literals` are the only values that a check admits for its column.
    """

    kind: str
    name: str
    columns: list[str]
    location: Location
    restriction: str = ""
    is_coarse: bool = False
    are_nulls_distinct: bool = True
    included_columns: list[str] = field(default_factory=list)
    predicate_columns: list[str] = field(default_factory=list)
    collations: dict[str, str] = field(default_factory=dict)
    suffix: str = ""
    is_parent_only: bool = False
    is_inherited: bool = False
    is_copied: bool = False
    name_parts: list[str] = field(default_factory=list)
    code: Code = field(default_factory=Code)
    unknown_option: Token | None = None
    literals: tuple[str, ...] = ()
    delete_action: str = ""
    referenced_table: "SqlTable | None" = None


@dataclass(eq=False)
class SqlTable:
    """`durability_defect` says why the table lacks transactions, or loses rows in a crash."""

    schema: str
    name: str
    location: Location
    spelling: str
    columns: dict[str, Column] = field(default_factory=dict)
    constraints: list[Constraint] = field(default_factory=list)
    durability_defect: str = ""
    collation: str = ""
    parent: "SqlTable | None" = None
    unknown_options: list[Token] = field(default_factory=list)
    truncations: list[Location] = field(default_factory=list)

    def list_unique_indexes(self) -> list[Constraint]:
        return [item for item in self.constraints if item.kind in ("primary", "unique")]

    def get_column(self, name: str) -> Column:
        if name not in self.columns:
            raise StatementError(f"the table {self.name} has no column {name}")
        return self.columns[name]

    def find_constraint(self, name: str, kinds: tuple[str, ...]) -> Constraint | None:
        """Triggers, indexes and constraints each have a namespace. Most indexes are in two."""
        items = (
            item
            for item in self.constraints
            if item.kind in kinds and item.name[:_MAX_NAME_LENGTH] == name[:_MAX_NAME_LENGTH]
        )
        return next((c for c in items if kinds != CONSTRAINT_KINDS or c.suffix != "idx"), None)

    def rename(self, schema: str, name: str, is_mysql: bool) -> None:
        for item in self.constraints if is_mysql else ():
            if item.name.startswith((f"{self.name}_ibfk_", f"{self.name}_chk_")):
                item.name = name + item.name.removeprefix(self.name)
        self.schema, self.name = schema, name

    def rename_column(self, old_name: str, new_name: str) -> None:
        self.get_column(old_name)
        if new_name != old_name and new_name in self.columns:
            raise StatementError(f"apart from case, {self.name} has a column {new_name}")
        self.columns = {
            new_name if name == old_name else name: column for name, column in self.columns.items()
        }
        for item in self.constraints:
            for names in (item.columns, item.included_columns, item.predicate_columns):
                names[:] = [new_name if name == old_name else name for name in names]
            if old_name in item.collations:
                item.collations[new_name] = item.collations.pop(old_name)

    def drop_column(self, name: str, is_mysql: bool) -> None:
        """PostgreSQL drops each index of the column, and MySQL removes the column from it."""
        self.get_column(name)
        del self.columns[name]
        self.constraints = [
            c for c in self.constraints if name not in (*c.included_columns, *c.predicate_columns)
        ]
        for item in [item for item in self.constraints if name in item.columns]:
            item.columns.remove(name)
            if not (is_mysql and item.columns):
                self.constraints.remove(item)

    def iter_default_names(self, item: Constraint, is_mysql: bool) -> Iterator[str]:
        for number in itertools.count():
            parts = item.name_parts
            if is_mysql and item.kind in ("foreign", "check"):
                yield f"{self.name}_{'chk' if item.kind == 'check' else 'ibfk'}_{number + 1}"
                continue
            if is_mysql:
                first_name = "functional_index" if parts[0] == "expr" else parts[0]
                yield f"{first_name}_{number + 1}" if number else first_name
                continue
            table, label = self.name, f"{item.suffix}{number or ''}"
            columns = "" if item.kind == "primary" else _join_names(parts + item.included_columns)
            while len(table) + len(columns) + len(label) + 1 + bool(columns) > _MAX_NAME_LENGTH:
                is_table_longer = len(table) > len(columns)
                table, columns = (table[:-1], columns) if is_table_longer else (table, columns[:-1])
            yield "_".join(filter(None, (table, columns, label)))


def _join_names(names: list[str]) -> str:
    """PostgreSQL numbers a column that an index has twice."""
    counts = (names[:index].count(name) for index, name in enumerate(names))
    return "_".join(f"{name}{count or ''}" for name, count in zip(names, counts, strict=True))


@dataclass
class Catalog:
    """`findings` has the statements that were not understood.

    `routines` has each function and view by its name and its parameters, and `events` has MySQL's
    scheduled code and the triggers of views. `schema_names` are those that a script creates, and
    `type_schemas` have types.
    `collations` tells whether each that a script creates is deterministic.
    """

    is_mysql: bool
    tables: dict[tuple[str, str], SqlTable] = field(default_factory=dict)
    enumerations: dict[str, tuple[str, ...]] = field(default_factory=dict)
    view_names: set[str] = field(default_factory=set)
    domains: dict[str, Column] = field(default_factory=dict)
    findings: list[Finding] = field(default_factory=list)
    statement_count: int = 0
    routines: dict[str, dict[tuple[str, ...], Code]] = field(default_factory=dict)
    schema_names: set[str] = field(default_factory=set)
    type_schemas: set[str] = field(default_factory=set)
    events: dict[str, Constraint] = field(default_factory=dict)
    collations: dict[str, bool] = field(default_factory=dict)
    drop_locations: dict[tuple[str, str], Location] = field(default_factory=dict)

    def drop_table(self, table: SqlTable, location: Location) -> None:
        if table.parent:
            self.truncate_table(table.parent, location, has_cascade=False)
        self.drop_locations[table.schema or "public", table.name] = location
        for each in (table, *self.list_partitions(table)):
            del self.tables[each.schema, each.name]

    def truncate_table(self, table: SqlTable, location: Location, has_cascade: bool) -> None:
        tables = [table]
        for emptied in tables if has_cascade else ():
            tables.extend(
                other
                for other in self.tables.values()
                if other not in tables
                and any(key.referenced_table is emptied for key in other.constraints)
            )
        for each in tables:
            if location not in each.truncations:
                each.truncations.append(location)

    def add_constraint(self, table: SqlTable, constraint: Constraint, suffix: str) -> None:
        """`suffix` ends the name that PostgreSQL gives to a constraint without one."""
        constraint.suffix = suffix
        constraint.name_parts = constraint.name_parts or list(constraint.columns)
        if constraint.kind == "primary":
            constraint.name = "primary" if self.is_mysql else constraint.name
            for name in constraint.columns:
                column = table.get_column(name)
                column.is_nullable = column.is_required_by_domain = False
        schema = table.schema or "public"
        others = (t for t in self.tables.values() if (t.schema or "public") == schema)
        tables = [table] if self.is_mysql or constraint.name else [table, *others]
        other_kinds = (constraint.kind,) if self.is_mysql else CONSTRAINT_KINDS
        kinds = INDEX_KINDS if constraint.kind in INDEX_KINDS else other_kinds
        # PostgreSQL avoids the names of both kinds for the index of a constraint.
        namespaces = {kinds} if self.is_mysql or suffix == "idx" else {kinds, CONSTRAINT_KINDS}
        relation_names = self.view_names | {each.name for each in tables}
        constraint.name = constraint.name or next(
            name
            for name in table.iter_default_names(constraint, self.is_mysql)
            if not any(each.find_constraint(name, item) for each in tables for item in namespaces)
            and (self.is_mysql or suffix in ("fkey", "check") or name not in relation_names)
        )
        if table.find_constraint(constraint.name, kinds):
            raise StatementError(f"apart from case, {table.name} already has {constraint.name}")
        table.constraints.append(constraint)

    def remove_constraint(self, table: SqlTable, constraint: Constraint) -> None:
        table.constraints.remove(constraint)
        for partition in self.list_partitions(table):
            partition.constraints = [
                item
                for item in partition.constraints
                if not (item.is_inherited and item.columns == constraint.columns)
            ]

    def list_partitions(self, table: SqlTable) -> list[SqlTable]:
        children = [each for each in self.tables.values() if each.parent is table]
        return [each for child in children for each in (child, *self.list_partitions(child))]

    def collect_code(self, code: Code, by_calls: bool) -> Code:
        """Add the routines that `code` calls, or without `by_calls` all that it names."""
        visited = set[str]()
        while names := ((code.calls if by_calls else code.words) & self.routines.keys()) - visited:
            visited |= names
            for routine in (item for name in names for item in self.routines[name].values()):
                code = code.combine(routine)
        return code

    def is_deterministic(self, collation: str) -> bool:
        is_built_in = not collation or _BUILT_IN_COLLATION.fullmatch(collation) is not None
        return self.collations.get(collation, is_built_in)

    def describe_coarse_equality(self, table: SqlTable, index: Constraint, name: str) -> str:
        """Return why `index` may take two different texts of the column `name` to be equal."""
        column = table.columns[name]
        collation = index.collations.get(name, column.collation)
        if column.type_name == "citext":
            return "the type citext"
        if self.is_mysql:
            is_text = column.type_name in TEXT_TYPES
            is_exact = not is_text or collation.endswith(("_bin", "binary", "_as_cs"))
        else:
            is_exact = self.is_deterministic(collation)
        return "" if is_exact else f"the collation {collation}"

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
            return table.find_constraint(name, INDEX_KINDS) is not None
        name = name[:_MAX_NAME_LENGTH]
        schemas = {
            other.schema
            for other in self.tables.values()
            if other.name == name or other.find_constraint(name, INDEX_KINDS)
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
        elif column.type_name in INTEGER_TYPES:
            kind = "int"
        else:
            is_text = column.type_name in (*TEXT_TYPES, "uuid")
            kind = "string" if is_text and not literals else ""
        return FieldType(kind, column.is_nullable, literals, column.location)
