"""Apply the elements of `CREATE TABLE`, and the actions of `ALTER TABLE`, to one table."""

from dataclasses import replace

from retrycheck.conformance.sql.catalog import Catalog, Column, Constraint, SqlTable
from retrycheck.conformance.sql.cursor import Cursor, StatementError

_GENERATORS = {
    *("NEXTVAL", "GEN_RANDOM_UUID", "UUID_GENERATE_V1", "UUID_GENERATE_V1MC", "UUID_GENERATE_V4"),
    *("UUIDV4", "UUIDV7", "UUID", "UUID_SHORT", "AUTO_INCREMENT"),
}
_CONSTRAINT_STARTS = ("CONSTRAINT", "PRIMARY KEY", "UNIQUE", "FOREIGN KEY", "CHECK")
_MYSQL_INDEX_STARTS = ("KEY", "INDEX", "FULLTEXT", "SPATIAL")
_COLUMN_PHRASES = (
    *("NOT NULL", "PRIMARY KEY", "UNIQUE", "CONSTRAINT", "NULLS NOT DISTINCT", "AS IDENTITY"),
    *("INITIALLY DEFERRED", "NOT DEFERRABLE", "DEFERRABLE", "REFERENCES", "CHECK"),
    *("COLLATE", "CHARACTER SET", "CHARSET", "BINARY"),
)
_INDEX_OPTIONS = (
    *("NULLS NOT DISTINCT", "WHERE", "INITIALLY DEFERRED", "NOT DEFERRABLE", "DEFERRABLE"),
    "INCLUDE",
)
_MYSQL_TABLE_OPTIONS = ("ENGINE", "CONVERT TO", "CHARACTER SET", "CHARSET", "COLLATE")
_ROW_SECURITY = "row_level_security"
# The actions that change no column, no unique index and no trigger.
_NEUTRAL_ACTIONS = (
    *("OWNER TO", "REPLICA IDENTITY", "CLUSTER ON", "SET WITHOUT", "SET TABLESPACE", "SET ACCESS"),
    *("SET (", "RESET (", "VALIDATE CONSTRAINT", "ENABLE", "DISABLE", "FORCE", "NO FORCE"),
    *("ENGINE", "ADD PARTITION", "DROP PARTITION", "PARTITION BY"),
    *("ALGORITHM", "LOCK", "AUTO_INCREMENT", "COMMENT", "CONVERT TO", "DEFAULT", "CHARACTER SET"),
    *("CHARSET", "COLLATE", "ROW_FORMAT", "ALTER CHECK", "ALTER CONSTRAINT"),
    *("DROP FOREIGN KEY", "DROP CHECK", "REORGANIZE PARTITION", "TRUNCATE PARTITION"),
)
_TRANSACTIONAL_ENGINES = ("innodb", "ndb", "ndbcluster", "rocksdb")
UNLOGGED_DEFECT = "is UNLOGGED, so a crash empties it"


class TableEditor:
    """`is_parent_only` stands for `ONLY` before the name of the table."""

    def __init__(self, catalog: Catalog, table: SqlTable, is_parent_only: bool = False) -> None:
        self._is_parent_only = is_parent_only
        self._catalog = catalog
        self._table = table
        # In PostgreSQL, these can be the names of columns.
        self._index_nouns = ("INDEX", "KEY") if catalog.is_mysql else ()

    def add_element(self, cursor: Cursor) -> None:
        is_index = self._catalog.is_mysql and cursor.find_phrase(*_MYSQL_INDEX_STARTS)
        if is_index or cursor.find_phrase(*_CONSTRAINT_STARTS, "EXCLUDE USING", "EXCLUDE ("):
            self._add_constraint(cursor)
        else:
            self._add_column(cursor)

    def add_index(self, index: Constraint, cursor: Cursor, suffix: str) -> None:
        """`cursor` is at the list of columns."""
        for part in cursor.take_group().iter_items():
            is_expression = bool(part.find_phrase("("))
            name = "" if is_expression else part.take_name()
            if name in self._table.columns and part.find_phrase("(") and self._catalog.is_mysql:
                index.restriction, index.is_coarse = f"covers only a prefix of {name}", True
            elif is_expression or part.find_phrase("(", "."):
                index.restriction, index.is_coarse = "is on an expression", True
                names = (token.text.lower() for token in part.tokens if token.kind != "string")
                index.columns += (name for name in names if name in self._table.columns)
                continue
            if index.kind != "other":
                self._table.get_column(name)
            index.columns.append(name)
            if part.seek_phrase("COLLATE"):
                index.collations[name] = part.take_qualified_name()[-1]
        _apply_index_options(index, cursor)
        index.is_parent_only = self._is_parent_only
        self._catalog.add_constraint(self._table, index, suffix)

    def apply_action(self, cursor: Cursor) -> None:
        location = cursor.get_location()
        if phrase := cursor.take_phrase("ENABLE ROW LEVEL", "DISABLE ROW LEVEL"):
            self.drop_constraint(_ROW_SECURITY, is_optional=True)
            if phrase.startswith("ENABLE"):
                self._table.constraints.append(Constraint("trigger", _ROW_SECURITY, [], location))
        elif cursor.find_phrase(*_NEUTRAL_ACTIONS, *["ALTER INDEX"] * self._catalog.is_mysql):
            # MySQL separates the options of a table with spaces.
            self.apply_options(cursor, is_new=False)
        elif cursor.take_phrase("SET LOGGED"):
            self._table.durability_defect = ""
        elif cursor.take_phrase("SET UNLOGGED"):
            self._table.durability_defect = UNLOGGED_DEFECT
        else:
            actions = {
                "ADD": self._add,
                "DROP": self._drop,
                "ALTER": self._alter_column,
                "RENAME": self._rename,
                "MODIFY": self._modify_column,
                "CHANGE": self._change_column,
            }
            actions[cursor.expect_phrase(*actions)](cursor)

    def apply_options(self, cursor: Cursor, is_new: bool) -> None:
        """`cursor` is after the columns of a table that `is_new`, or at an action."""
        table, is_converted = self._table, False
        phrases = _MYSQL_TABLE_OPTIONS * self._catalog.is_mysql
        while phrase := cursor.seek_phrase(*phrases, *("INHERITS", "SELECT") * is_new):
            if phrase in ("INHERITS", "SELECT"):
                raise StatementError(f"the columns that {phrase} adds are unknown")
            if phrase == "ENGINE":
                self._set_engine(cursor)
            elif phrase == "CONVERT TO":
                is_converted = True
            else:
                table.collation = _read_collation(phrase, cursor)
        for column in table.columns.values():
            if is_converted or (is_new and not column.collation):
                column.collation = table.collation

    def merge_equal_indexes(self) -> None:
        """PostgreSQL's `CREATE TABLE` builds one index for equal constraints."""
        kept: dict[object, Constraint] = {}
        for index in sorted(self._table.list_unique_indexes(), key=lambda i: i.kind != "primary"):
            key = (*index.columns, index.restriction, index.are_nulls_distinct)
            if (first := kept.setdefault((key, *index.included_columns), index)) is not index:
                self._table.constraints.remove(index)
                if self._has_default_name(first) and not self._has_default_name(index):
                    first.name = index.name

    def _has_default_name(self, index: Constraint) -> bool:
        stem = next(self._table.iter_default_names(index, is_mysql=False))
        return index.name.rstrip("0123456789") == stem

    def _set_engine(self, cursor: Cursor) -> None:
        cursor.take_phrase("=")
        engine = cursor.take_name()
        defect = f"has the engine {engine}, which has no transactions"
        self._table.durability_defect = "" if engine in _TRANSACTIONAL_ENGINES else defect

    def drop_constraint(self, name: str, is_optional: bool) -> None:
        if constraint := self._table.find_constraint(name):
            self._table.constraints.remove(constraint)
        elif not is_optional and not _is_default_name_of_check(name):
            raise StatementError(f"the table {self._table.name} has no constraint or index {name}")

    def _add(self, cursor: Cursor) -> None:
        is_column = cursor.take_phrase("COLUMN")
        if cursor.take_phrase("IF NOT EXISTS"):
            if cursor.get_token().text.lower() not in self._table.columns:
                self._define_column(cursor)
        elif cursor.find_phrase("("):
            for element in cursor.take_group().iter_items():
                self.add_element(element)
        elif is_column:
            self._add_column(cursor)
        else:
            self.add_element(cursor)

    def _add_column(self, cursor: Cursor) -> None:
        if (name := cursor.get_token().text.lower()) in self._table.columns:
            raise StatementError(f"apart from case, {self._table.name} has a column {name}")
        self._define_column(cursor)

    def _drop(self, cursor: Cursor) -> None:
        is_mysql = self._catalog.is_mysql
        if cursor.take_phrase("PRIMARY KEY"):
            kept = [item for item in self._table.constraints if item.kind != "primary"]
            self._table.constraints = kept
            return
        noun = cursor.take_phrase("COLUMN", "CONSTRAINT", *self._index_nouns)
        is_optional = bool(cursor.take_phrase("IF EXISTS"))
        name = cursor.take_name()
        if noun not in ("", "COLUMN"):
            self.drop_constraint(name, is_optional)
        elif name in self._table.columns or not is_optional:
            self._table.drop_column(name, is_mysql)

    def _rename(self, cursor: Cursor) -> None:
        noun = cursor.take_phrase("COLUMN", "CONSTRAINT", *self._index_nouns)
        old_name = cursor.take_name()
        cursor.expect_phrase("TO")
        if noun in ("", "COLUMN"):
            self._table.rename_column(old_name, cursor.take_name())
        elif constraint := self._table.find_constraint(old_name):
            constraint.name = cursor.take_name()
        else:
            self.drop_constraint(old_name, is_optional=False)

    def _alter_column(self, cursor: Cursor) -> None:
        cursor.take_phrase("COLUMN")
        location = cursor.get_location()
        column = self._table.get_column(cursor.take_name())
        if phrase := cursor.take_phrase("SET NOT NULL", "DROP NOT NULL"):
            column.is_nullable, column.location = phrase == "DROP NOT NULL", location
        elif cursor.take_phrase("SET DATA TYPE", "TYPE"):
            changed = read_column_type(self._catalog, cursor)
            column.type_name, column.literals = changed.type_name, changed.literals
            has_collation = cursor.seek_phrase("COLLATE")
            column.collation = (
                _read_collation("COLLATE", cursor) if has_collation else changed.collation
            )
        elif cursor.take_phrase("SET DEFAULT", "DROP DEFAULT", "DROP IDENTITY"):
            column.is_generated = _has_generator(cursor)
        elif cursor.take_phrase("ADD GENERATED"):
            column.is_generated = True
        else:
            cursor.expect_phrase("SET", "RESET", "RESTART", "DROP EXPRESSION", "OPTIONS")

    def _modify_column(self, cursor: Cursor) -> None:
        cursor.take_phrase("COLUMN")
        self._table.get_column(cursor.get_token().text.lower())
        self._define_column(cursor)

    def _change_column(self, cursor: Cursor) -> None:
        cursor.take_phrase("COLUMN")
        self._table.rename_column(cursor.take_name(), cursor.get_token().text.lower())
        self._define_column(cursor)

    def _define_column(self, cursor: Cursor) -> None:
        table, is_mysql = self._table, self._catalog.is_mysql
        location, name = cursor.get_location(), cursor.take_name()
        column = table.columns[name] = read_column_type(self._catalog, cursor)
        column.location, column.collation = location, column.collation or table.collation
        column.is_generated |= _has_generator(cursor)
        constraint_name, index = "", None
        if is_mysql and column.type_name == "serial":
            self._catalog.add_constraint(table, Constraint("unique", "", [name], location), "key")
        while phrase := cursor.seek_phrase(*_COLUMN_PHRASES):
            if phrase == "CONSTRAINT":
                constraint_name = cursor.take_name()
                continue
            if phrase in ("NOT NULL", "AS IDENTITY"):
                column.is_nullable = False
                column.is_generated |= phrase == "AS IDENTITY"
            elif phrase in ("PRIMARY KEY", "UNIQUE"):
                kind, suffix = ("unique", "key") if phrase == "UNIQUE" else ("primary", "pkey")
                index = Constraint(kind, constraint_name, [name], location)
                self._catalog.add_constraint(table, index, suffix)
            elif phrase in ("REFERENCES", "CHECK"):
                index = None
            elif phrase in ("COLLATE", "CHARACTER SET", "CHARSET", "BINARY"):
                column.collation = _read_collation(phrase, cursor)
            elif index is not None:
                _apply_index_option(index, phrase)
            if constraint_name and not table.find_constraint(constraint_name):
                table.constraints.append(Constraint("other", constraint_name, [name], location))
            constraint_name = ""
        if any(item.kind == "primary" and name in item.columns for item in table.constraints):
            column.is_nullable = False

    def _add_constraint(self, cursor: Cursor) -> None:
        location, name = cursor.get_location(), ""
        if cursor.take_phrase("CONSTRAINT") and not cursor.find_phrase(*_CONSTRAINT_STARTS):
            name = cursor.take_name()
        phrase = cursor.expect_phrase(
            *_CONSTRAINT_STARTS, *_MYSQL_INDEX_STARTS, "EXCLUDE", "NOT NULL"
        )
        kinds = {"PRIMARY KEY": "primary", "UNIQUE": "unique", "EXCLUDE": "unique"}
        index = Constraint(kinds.get(phrase, "other"), name, [], location)
        if phrase == "NOT NULL":
            self._table.get_column(cursor.take_name()).is_nullable = False
        if phrase in ("FOREIGN KEY", "CHECK", "NOT NULL"):
            self._table.constraints += [index] if name else []
            return
        cursor.take_phrase("KEY", "INDEX")
        _apply_index_option(index, cursor.take_phrase("NULLS NOT DISTINCT", "NULLS DISTINCT"))
        if cursor.take_phrase("USING INDEX"):
            _apply_index_options(self._promote_index(index, cursor.take_name()), cursor)
            return
        if not cursor.find_phrase("(", "USING"):
            index.name = cursor.take_name()
        if cursor.take_phrase("USING"):
            cursor.skip_item()
        self.add_index(index, cursor, {"PRIMARY KEY": "pkey", "EXCLUDE": "excl"}.get(phrase, "key"))
        if phrase == "EXCLUDE":
            index.restriction, index.is_coarse = "is an exclusion constraint", True

    def _promote_index(self, constraint: Constraint, index_name: str) -> Constraint:
        index = self._table.find_constraint(index_name)
        if index is None:
            raise StatementError(f"the table {self._table.name} has no index {index_name}")
        self._table.constraints.remove(index)
        index.kind, index.name = constraint.kind, constraint.name or index.name
        self._catalog.add_constraint(
            self._table, index, "pkey" if index.kind == "primary" else "key"
        )
        return index


def read_column_type(catalog: Catalog, cursor: Cursor) -> Column:
    location, name = cursor.get_location(), cursor.take_qualified_name()[-1]
    if name in catalog.domains:
        return replace(catalog.domains[name])
    literals = cursor.take_group().list_strings() if name == "enum" else ()
    if cursor.find_phrase("[", "ARRAY"):
        return Column("array", location)
    is_serial = "serial" in name
    return Column(name, location, not is_serial, is_serial, literals)


def _has_generator(cursor: Cursor) -> bool:
    """`UUID` is also a type and a name, so a function counts only with its parentheses."""
    keywords = [token.keyword for token in cursor.tokens]
    return any(
        keyword in _GENERATORS and (keyword == "AUTO_INCREMENT" or successor == "(")
        for keyword, successor in zip(keywords, [*keywords[1:], ""], strict=True)
    )


def _read_collation(phrase: str, cursor: Cursor) -> str:
    """A character set of MySQL stands for its default collation."""
    if phrase == "BINARY":
        return "binary"
    cursor.take_phrase("=")
    name = cursor.take_qualified_name()[-1]
    return name if phrase == "COLLATE" or name == "binary" else f"of {name}"


def _apply_index_options(index: Constraint, cursor: Cursor) -> None:
    while phrase := cursor.seek_phrase(*_INDEX_OPTIONS):
        if phrase == "INCLUDE":
            index.included_columns += (
                item.take_name() for item in cursor.take_group().iter_items()
            )
        _apply_index_option(index, phrase)


def _apply_index_option(index: Constraint, phrase: str) -> None:
    if phrase == "NULLS NOT DISTINCT":
        index.are_nulls_distinct = False
    elif phrase == "WHERE":
        index.restriction = "is partial"
    elif phrase == "INITIALLY DEFERRED":
        index.restriction = "is checked only at the commit"
    elif phrase == "DEFERRABLE":
        index.restriction = index.restriction or "is deferrable, which ON CONFLICT refuses"


def _is_default_name_of_check(name: str) -> bool:
    """Foreign keys and checks without a name are not recorded, since they concern no model."""
    return name.rstrip("0123456789").endswith(("_fkey", "_check", "_not_null", "_ibfk_", "_chk_"))
