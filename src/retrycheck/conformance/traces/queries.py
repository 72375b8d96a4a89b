"""Reduce the text of a query to what a step of a model can say about it."""

import functools
import itertools
import logging
import re
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import sqlglot
from sqlglot import exp

from retrycheck.conformance.allowlists import (
    is_neutral_function,
    is_system_table,
    list_unknown_settings,
)
from retrycheck.conformance.traces.operands import (
    CONSTANT_PREFIX,
    PARAMETER_PREFIX,
    Operand,
    Test,
    is_generated,
    iter_tests,
    read_assignment,
    read_operand,
)

# Values and comments are removed before a text is parsed, so that the texts of one query share
# a cache entry. A string without a digit stays, since it can be the value of an enumeration.
_VARIABLE_PARTS = r"""
    (?P<executed> /\*M?! ) | (?P<comment> /\*.*?\*/ | --[^\n]* )
  | (?P<kept> '[A-Za-z_. -]{{1,64}}'(?!') | '[A-Za-z_.-]+[._-][vV]\d'(?!')
      | "[^"]*" | `[^`]*` | :: | %% )
  | %\((?P<name>\w+)\)[sbt] | :(?P<colon_name>[A-Za-z_]\w*) | (?<!@)@(?P<at_name>\w+)
  | \$(?P<number>\d+) | (?P<positional> \$?\? | %[sbt] )
  | (?P<constant> {string} | \b\d[\w.]* )
"""
_STANDARD_STRING = r"'(?:[^']|'')*+'"
_ESCAPED_STRING = r"'(?:[^'\\]|\\.|'')*+'"
_PATTERNS = {
    is_mysql: re.compile(_VARIABLE_PARTS.format(string=string), re.VERBOSE | re.DOTALL)
    for is_mysql, string in (
        (True, rf"(?:\b[xXbBnN]|\b_\w+\s*)?{_ESCAPED_STRING}"),
        (False, rf"\b[eE]{_ESCAPED_STRING}|{_STANDARD_STRING}"),
    )
}
_MODES = (
    r"(?:,? (?:ISOLATION LEVEL (?:READ (?:UN)?COMMITTED|REPEATABLE READ|SERIALIZABLE)"
    r"|READ (?:ONLY|WRITE)|(?:NOT )?DEFERRABLE))*"
)
_NOUN = "(?: WORK| TRANSACTION)?"
_CONTROL_STATEMENTS = {
    "begin": rf"(?:BEGIN{_NOUN}|START TRANSACTION){_MODES}",
    "isolation": rf"SET (?:LOCAL )?TRANSACTION{_MODES}",
    "session_isolation": rf"SET SESSION (?:CHARACTERISTICS AS )?TRANSACTION{_MODES}",
    "commit": rf"(?:COMMIT|END){_NOUN}",
    "rollback": rf"(?:ROLLBACK|ABORT){_NOUN}",
    "reset": r"RESET (?:ALL|DEFAULT_TRANSACTION_ISOLATION)",
    "discard": r"DISCARD ALL",
    "setting": r"(?:SET|USE) .*",
    "neutral": r"(?:SHOW|RESET(?! TRANSACTION)|SAVEPOINT|RELEASE|DISCARD|DEALLOCATE"
    r"|(?:UN)?LISTEN) .*",
}
_CONTROL_PATTERN = re.compile(
    "|".join(rf"(?P<{kind}>{pattern})" for kind, pattern in _CONTROL_STATEMENTS.items())
)
_ISOLATION_LEVELS = {
    "READ COMMITTED": "read_committed",
    "READ UNCOMMITTED": "read_uncommitted",
    "REPEATABLE READ": "snapshot",
    "SERIALIZABLE": "serializable",
}
_LOCK_FUNCTIONS = {
    "pg_advisory_lock": ("lock", "wait"),
    "pg_try_advisory_lock": ("lock", "try"),
    "get_lock": ("lock", ""),
    "pg_advisory_xact_lock": ("transaction_lock", "wait"),
    "pg_try_advisory_xact_lock": ("transaction_lock", "try"),
    "pg_advisory_unlock": ("unlock", ""),
    "release_lock": ("unlock", ""),
}
_SET_CONFIG = re.compile(r"set_config\(\s*'([\w.]+)'\s*,\s*([^,]*),", re.IGNORECASE)
# The clauses that are compared, or that change neither the rows of a statement nor its effect.
_KNOWN_CLAUSES = {
    exp.Select: {
        *("expressions", "from_", "joins", "laterals", "where", "group", "having", "distinct"),
        *("windows", "order", "limit", "offset", "locks", "operation_modifiers"),
    },
    exp.Insert: {"this", "expression", "conflict", "ignore", "default", "returning"},
    exp.Update: {"this", "expressions", "from_", "where", "order", "limit", "returning"},
    exp.Delete: {"this", "using", "where", "order", "limit", "returning"},
    exp.Table: {"this", "alias", "db", "catalog", "hints", "only"},
}

logging.getLogger("sqlglot").setLevel(logging.CRITICAL)


@dataclass(eq=False, frozen=True)
class Statement:
    """`kind` is a step's, or one of `_CONTROL_STATEMENTS` or `_LOCK_FUNCTIONS`.

    `mode` is the row lock of a read, the `on_conflict` of an insert, the level of a transaction or
    the waiting of a lock. `target` is a table, or a function or a setting that is unknown.
    `increments` has the sign and the operand that an assignment adds to its column. `restriction`
    names a clause other than the condition that can omit rows, or add some.
    """

    kind: str
    target: str = ""
    mode: str = ""
    tests: tuple[Test, ...] = ()
    values: dict[str, Operand] = field(default_factory=dict)
    assignments: dict[str, Operand] = field(default_factory=dict)
    increments: dict[str, tuple[str, Operand]] = field(default_factory=dict)
    conflict_columns: frozenset[str] = frozenset()
    conflict_constraint: str = ""
    is_aggregate: bool = False
    restriction: str = ""
    schema: str = ""

    @functools.cached_property
    def equalities(self) -> dict[str, Operand]:
        """The columns that the condition sets equal to a value."""
        tests = (test for test in self.tests if test.operator == "in" and len(test.operands) == 1)
        return {test.column: test.operands[0] for test in tests}

    @functools.cached_property
    def condition_columns(self) -> frozenset[str]:
        return frozenset(test.column for test in self.tests) - {""}

    @functools.cached_property
    def attribute_names(self) -> tuple[str, ...]:
        """The names under which a span has the values of the parameters and the constants."""
        operands = (
            *(operand for test in self.tests for operand in test.operands),
            *self.values.values(),
            *self.assignments.values(),
            *(operand for _, operand in self.increments.values()),
        )
        names = (item.text for item in operands if item.kind in ("parameter", "constant"))
        return tuple(dict.fromkeys(names))


class Query(NamedTuple):
    """`constants` has the literals that were removed from the text, by their attribute's name."""

    statements: tuple[Statement, ...]
    constants: dict[str, str]


@functools.lru_cache(maxsize=4096)
def parse_query(text: str, is_mysql: bool) -> Query:
    positions, constant_numbers, constants = itertools.count(), itertools.count(), {}

    def replace_part(match: re.Match[str]) -> str:
        kind = match.lastgroup or ""
        if kind in ("kept", "comment"):
            return match[0].replace("%%", "%") if kind == "kept" else " "
        if kind == "executed":
            return ";a comment that MySQL executes;"
        if kind == "constant":
            name = f"{CONSTANT_PREFIX}{next(constant_numbers)}"
            # Instrumentation can replace each value with a question mark.
            constants.update({} if match[0] == "'?'" else {name: match[0].strip("'")})
            return f":{name}"
        if kind == "number":
            return f":{PARAMETER_PREFIX}{int(match[kind]) - 1}"
        return f":{PARAMETER_PREFIX}{next(positions) if kind == 'positional' else match[kind]}"

    # The name and the value of a setting can have any characters.
    if (match := re.fullmatch(r"(?is)\s*SET\s+([^;(]*);?\s*", text)) and not list_unknown_settings(
        match[1]
    ):
        return Query((), {})
    template = _PATTERNS[is_mysql].sub(replace_part, text).strip()
    return Query(_parse_template(template, is_mysql), constants)


@functools.lru_cache(maxsize=65536)
def _parse_template(template: str, is_mysql: bool) -> tuple[Statement, ...]:
    statements = list[Statement]()
    for text in filter(None, map(str.strip, template.split(";"))):
        words = " ".join(text.upper().split())
        control = _CONTROL_PATTERN.fullmatch(words)
        if control and control.lastgroup == "setting":
            verb, _, assignments = words.partition(" ")
            names = list_unknown_settings(assignments) if verb == "SET" else ["use"]
            statements += (
                Statement("unknown", name, " ".join(text.split())[:80]) for name in names
            )
            continue
        if control:
            level = next((name for sql, name in _ISOLATION_LEVELS.items() if sql in words), "")
            level = "mysql_repeatable_read" if is_mysql and level == "snapshot" else level
            statements.append(Statement(control.lastgroup or "", mode=level))
            continue
        try:
            # The parser accepts only a literal after these keywords.
            text = re.sub(r"(?i)\b(INTERVAL|DATE|TIMESTAMP|TIMESTAMPTZ) :\w+", r"\1 '1'", text)
            tree = sqlglot.parse_one(text, dialect="mysql" if is_mysql else "postgres")
            statements += list(_iter_statements(tree, set()))
        except (sqlglot.errors.SqlglotError, RecursionError, _UnsupportedError):
            statements.append(Statement("unknown", mode=" ".join(text.split())[:80]))
    return tuple(statement for statement in statements if statement.kind != "neutral")


class _UnsupportedError(Exception):
    pass


def _iter_statements(tree: Any, derived_names: set[str]) -> Iterator[Statement]:
    """Yield the accesses of the queries that are nested in `tree`, and then its own."""
    common_tables = tree.args["with_"].expressions if tree.args.get("with_") else ()
    derived_names = derived_names | {item.alias.lower() for item in common_tables}
    queries = (exp.Select, exp.Insert, exp.Update, exp.Delete)
    if not isinstance(tree, (*queries, exp.SetOperation, exp.Subquery)):
        raise _UnsupportedError
    _check_clauses(tree)
    target = tree.this and tree.this.find(exp.Table) if isinstance(tree, queries[1:]) else None
    if isinstance(tree, queries[1:]) and not (target and target.name):
        raise _UnsupportedError
    nodes = list(tree.walk(prune=lambda node: node is not tree and isinstance(node, queries)))[1:]
    tables = [
        node
        for node in nodes
        if isinstance(node, exp.Table)
        and not isinstance(node.parent, exp.Lock)
        and node.name.lower() not in ("", "dual")
        and (node.db or node is target or node.name.lower() not in derived_names)
    ]
    for node in nodes:
        if isinstance(node, queries):
            yield from _iter_statements(node, derived_names)
        elif isinstance(node, exp.Anonymous):
            yield from _iter_function_effects(node)
    for table in tables:
        schema = table.db.lower()
        if table is target:
            _check_clauses(table)
            yield from (replace(item, schema=schema) for item in _iter_writes(tree, table))
        elif not is_system_table(schema, table.name):
            yield replace(_read_select(tree, table), schema=schema)


def _check_clauses(node: Any) -> None:
    clauses = {name for name, value in node.args.items() if value} - {"with_", "hint"}
    if not clauses <= _KNOWN_CLAUSES.get(type(node), clauses):
        raise _UnsupportedError


def _iter_function_effects(node: exp.Anonymous) -> Iterator[Statement]:
    name = node.name.lower()
    if name in _LOCK_FUNCTIONS:
        kind, mode = _LOCK_FUNCTIONS[name]
        # The second argument of GET_LOCK is its timeout.
        arguments = node.expressions[: 1 if name == "get_lock" else 2]
        leaves = (n for item in arguments for n in item.find_all(exp.Placeholder, exp.Literal))
        keys = list(map(read_operand, leaves))
        keys = [key for key in keys if key.kind == "parameter"] or keys[-1:]
        keys = [Operand("generated")] if is_generated(node) else keys
        yield Statement(kind, mode=mode, values={"": keys[0]} if len(keys) == 1 else {})
    elif name == "set_config" and (match := _SET_CONFIG.match(node.sql())):
        for setting in list_unknown_settings(f"{match[1]} = {match[2]}"):
            yield Statement("unknown", setting, f"SELECT set_config('{setting}', ...)")
    elif not is_neutral_function(name):
        yield Statement("unknown", name, f"SELECT {name}(...)")


def _read_select(tree: Any, table: exp.Table) -> Statement:
    mode, joins = "", tree.args.get("joins") or ()
    for lock in tree.args.get("locks") or ():
        if not lock.expressions or table.alias_or_name in [item.name for item in lock.expressions]:
            mode = "FOR UPDATE" if lock.args.get("update") else "FOR SHARE"
            mode += " SKIP LOCKED" if lock.args.get("wait") is False else ""
    is_aggregate = any(item.find(exp.AggFunc) for item in tree.expressions) or not isinstance(
        tree.parent, exp.CTE | None
    )
    tests = list(iter_tests(tree.args.get("where"), table))
    for join in joins:
        tests += (test for test in iter_tests(join.args.get("on"), table) if test.column)
    restrictions = {
        "OFFSET": tree.args.get("offset"),
        "HAVING": tree.args.get("having"),
        "TABLESAMPLE": table.args.get("sample"),
        "JOIN": any(join.side != "LEFT" for join in joins),
    }
    return Statement(
        "read",
        table.name.lower(),
        mode,
        tuple(tests),
        is_aggregate=is_aggregate,
        restriction=next((name for name, value in restrictions.items() if value), ""),
    )


def _iter_writes(tree: Any, table: exp.Table) -> Iterator[Statement]:
    """An insert is one statement for each row of its `VALUES`."""
    if not isinstance(tree, exp.Insert):
        statement = Statement(
            "update" if isinstance(tree, exp.Update) else "delete",
            table.name.lower(),
            tests=tuple(iter_tests(tree.args.get("where"), table)),
            restriction="JOIN" if tree.args.get("from_") or tree.args.get("using") else "",
        )
        yield _add_assignments(statement, tree.expressions, table)
    elif isinstance(source := tree.expression, exp.Values):
        yield from (_read_insert(tree, table, row.expressions) for row in source.expressions)
    elif source is None:
        yield _read_insert(tree, table, [])
    elif isinstance(source, exp.Select) and not source.args.get("where"):
        statement = _read_insert(tree, table, [item.unalias() for item in source.expressions])
        is_one_row = not any(value for name, value in source.args.items() if name != "expressions")
        yield replace(statement, restriction="" if is_one_row else "SELECT")
    else:
        raise _UnsupportedError


def _read_insert(tree: Any, table: exp.Table, row: list[Any]) -> Statement:
    name, conflict = table.name.lower(), tree.args.get("conflict")
    alias = table.args.get("alias")
    names = [
        item.name.lower() for item in tree.this.expressions or (alias.columns if alias else ())
    ]
    values = dict.fromkeys(names, Operand("query"))
    values.update(zip(names, map(read_operand, row), strict=False))
    if conflict is None:
        return Statement(
            "insert", name, "ignore" if tree.args.get("ignore") else "fail", values=values
        )
    # MySQL names the rejected row with an alias of `VALUES`.
    for column in list(conflict.find_all(exp.Column)) if tree.expression else ():
        if column.table and column.table == tree.expression.alias:
            column.set("table", exp.to_identifier("excluded"))
    # MySQL ignores a conflict with `ON DUPLICATE KEY UPDATE id = id`.
    changes = [item for item in conflict.expressions if item.this != item.expression]
    keys, constraint = conflict.args.get("conflict_keys") or (), conflict.args.get("constraint")
    statement = Statement(
        "insert",
        name,
        "update" if changes else "ignore",
        tuple(iter_tests(conflict.args.get("where"), table)),
        values,
        conflict_columns=frozenset(
            c.name.lower() for key in keys for c in key.find_all(exp.Column)
        ),
        conflict_constraint=constraint.name.lower() if constraint else "",
    )
    return _add_assignments(statement, changes, table)


def _add_assignments(statement: Statement, items: list[Any], table: exp.Table) -> Statement:
    for item in items:
        if not isinstance(item, exp.EQ) or not isinstance(item.this, exp.Column):
            raise _UnsupportedError
        column = item.this.name.lower()
        statement.assignments[column], sign, increment = read_assignment(
            column, item.expression, table
        )
        if increment is not None:
            statement.increments[column] = (sign, increment)
    return statement
