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

# Values and comments are removed before a text is parsed, so that the texts of one query share
# a cache entry. A string without a digit stays, since it can be the value of an enumeration.
_VARIABLE_PARTS = r"""
    (?P<comment> /\*.*?\*/ | --[^\n]* )
  | (?P<kept> '[A-Za-z_. -]{{1,64}}'(?!') | '[A-Za-z_.-]+[._-][vV]\d'(?!')
      | "[^"]*" | `[^`]*` | :: | %% )
  | %\((?P<name>\w+)\)[sbt] | :(?P<colon_name>[A-Za-z_]\w*) | (?<!@)@(?P<at_name>\w+)
  | \$(?P<number>\d+) | (?P<positional> \$?\? | %[sbt] )
  | {string} | \b\d[\w.]*
"""
_STANDARD_STRING = r"'(?:[^']|'')*+'"
_ESCAPED_STRING = r"'(?:[^'\\]|\\.|'')*+'"
_PATTERNS = {
    is_mysql: re.compile(_VARIABLE_PARTS.format(string=string), re.VERBOSE | re.DOTALL)
    for is_mysql, string in (
        (True, _ESCAPED_STRING),
        (False, rf"\b[eE]{_ESCAPED_STRING}|{_STANDARD_STRING}"),
    )
}
_PARAMETER_PREFIX = "p_"
_CONTROL_STATEMENTS = {
    "begin": r"BEGIN|START TRANSACTION",
    "isolation": r"SET (?:LOCAL )?TRANSACTION",
    "session_isolation": r"SET SESSION (?:CHARACTERISTICS AS )?TRANSACTION",
    "unknown": r"ROLLBACK (?:WORK |TRANSACTION )?TO|SET .*ISOLATION|SET .*AUTOCOMMIT"
    r"|SET .*SYNCHRONOUS_COMMIT(?! ?(?:=|TO) ?'?(?:ON|LOCAL|REMOTE))",
    "commit": r"COMMIT|END",
    "rollback": r"ROLLBACK|ABORT",
    "neutral": r"SET|SHOW|RESET|SAVEPOINT|RELEASE|DISCARD|DEALLOCATE|USE|LISTEN|UNLISTEN",
}
_CONTROL_PATTERN = re.compile(
    "|".join(rf"(?P<{kind}>(?:{pattern})\b)" for kind, pattern in _CONTROL_STATEMENTS.items())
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
_NEUTRAL_FUNCTION = re.compile(
    r"pg_(?!.*advisory|notify).*|current_.*|(?:next|curr|last)val|last_insert_id|set_config|now"
    r"|hashtext\w*|version|database|clock_timestamp|txid_current|to_regtype"
)
# These compute a value from their arguments. sqlglot knows most other such functions.
_PURE_FUNCTION = re.compile(
    r"jsonb?_\w+|(?:to|array|make|regexp|string|row)_\w+|age|format|timezone|num_nonnulls"
)
_GENERATING_FUNCTION = re.compile(
    r"\w*(?:uuid|rand|nextval|backend_pid|connection_id|txid)\w*|now|\w*timestamp|sysdate"
)
_SYSTEM_TABLE = re.compile(
    r"pg_(?:am|attr\w+|class|collation|constraint|database|description|enum|extension|index\w*"
    r"|inherits|locks|namespace|proc|range|roles|sequences?|settings|stat\w*|tables|type|views)"
)
_SYSTEM_SCHEMAS = ("pg_catalog", "information_schema", "performance_schema")

logging.getLogger("sqlglot").setLevel(logging.CRITICAL)


class Operand(NamedTuple):
    """`kind` is `literal`, `parameter`, `relative` (to the column), `generated` or empty."""

    kind: str = ""
    text: str = ""


@dataclass(eq=False, frozen=True)
class Statement:
    """`kind` is a step's, or one of `_CONTROL_STATEMENTS` or `_LOCK_FUNCTIONS`.

    `mode` is the row lock of a read, the `on_conflict` of an insert, the level of a transaction or
    the waiting of a lock. `equalities` has the columns that the condition sets equal to a value,
    and `condition_columns` all that it tests. `target` is a table, or a function that is unknown.
    `has_range` tells whether the condition of an update or a delete compares by order.
    """

    kind: str
    target: str = ""
    mode: str = ""
    equalities: dict[str, Operand] = field(default_factory=dict)
    condition_columns: frozenset[str] = frozenset()
    values: dict[str, Operand] = field(default_factory=dict)
    assignments: dict[str, Operand] = field(default_factory=dict)
    conflict_columns: frozenset[str] = frozenset()
    is_aggregate: bool = False
    has_range: bool = False
    schema: str = ""

    @functools.cached_property
    def parameters(self) -> tuple[tuple[str, str, str], ...]:
        """The clause, the column and the span attribute of each parameter."""
        clauses = {"where": self.equalities, "values": self.values, "set": self.assignments}
        return tuple(
            (clause, column, f"db.query.parameter.{operand.text}")
            for clause, operands in clauses.items()
            for column, operand in operands.items()
            if operand.kind == "parameter"
        )


@functools.lru_cache(maxsize=4096)
def parse_query(text: str, is_mysql: bool) -> tuple[Statement, ...]:
    positions = itertools.count()

    def replace_part(match: re.Match[str]) -> str:
        kind = match.lastgroup
        if kind is None or kind in ("kept", "comment"):
            return match[0].replace("%%", "%") if kind == "kept" else " " if kind else ":v"
        if kind == "number":
            return f":{_PARAMETER_PREFIX}{int(match[kind]) - 1}"
        return f":{_PARAMETER_PREFIX}{next(positions) if kind == 'positional' else match[kind]}"

    return _parse_template(_PATTERNS[is_mysql].sub(replace_part, text).strip(), is_mysql)


@functools.lru_cache(maxsize=65536)
def _parse_template(template: str, is_mysql: bool) -> tuple[Statement, ...]:
    statements = list[Statement]()
    for text in filter(None, map(str.strip, template.split(";"))):
        words = " ".join(text.upper().split())
        control = _CONTROL_PATTERN.match(words)
        if control and control.lastgroup != "unknown":
            level = next((name for sql, name in _ISOLATION_LEVELS.items() if sql in words), "")
            level = "mysql_repeatable_read" if is_mysql and level == "snapshot" else level
            statements.append(Statement(control.lastgroup or "", mode=level))
            continue
        try:
            if control:
                raise _UnsupportedError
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
    derived_names = derived_names | {cte.alias.lower() for cte in getattr(tree, "ctes", ())}
    queries = (exp.Select, exp.Insert, exp.Update, exp.Delete)
    if not isinstance(tree, (*queries, exp.SetOperation, exp.Subquery)):
        raise _UnsupportedError
    nodes = list(tree.walk(prune=lambda node: node is not tree and isinstance(node, queries)))[1:]
    tables = [
        node
        for node in nodes
        if isinstance(node, exp.Table)
        and not isinstance(node.parent, exp.Lock)
        and node.name.lower() not in (*derived_names, "", "dual")
    ]
    for node in nodes:
        if isinstance(node, queries):
            yield from _iter_statements(node, derived_names)
        elif isinstance(node, exp.Anonymous):
            name = node.name.lower()
            if name in _LOCK_FUNCTIONS:
                kind, mode = _LOCK_FUNCTIONS[name]
                keys = list(map(_read_operand, node.find_all(exp.Placeholder)))
                keys = [Operand("generated")] if _is_generated(node) else keys
                yield Statement(kind, mode=mode, values={"": keys[0]} if len(keys) == 1 else {})
            elif type(tree) is exp.Select and not (
                _NEUTRAL_FUNCTION.fullmatch(name) or (tables and _PURE_FUNCTION.fullmatch(name))
            ):
                yield Statement("unknown", name, f"SELECT {name}(...)")
    target = tree.this and tree.this.find(exp.Table) if isinstance(tree, queries[1:]) else None
    if isinstance(tree, queries[1:]) and not target:
        raise _UnsupportedError
    for table in tables:
        schema = table.db.lower()
        if schema not in _SYSTEM_SCHEMAS and (schema or not _SYSTEM_TABLE.fullmatch(table.name)):
            accesses = _iter_writes(tree, table) if table is target else [_read_select(tree, table)]
            yield from (replace(statement, schema=schema) for statement in accesses)


def _read_select(tree: Any, table: exp.Table) -> Statement:
    mode = ""
    for lock in tree.args.get("locks") or ():
        if not lock.expressions or table.alias_or_name in [item.name for item in lock.expressions]:
            mode = "FOR UPDATE" if lock.args.get("update") else "FOR SHARE"
            mode += " SKIP LOCKED" if lock.args.get("wait") is False else ""
    conditions = [tree.args.get("where"), *(j.args.get("on") for j in tree.args.get("joins") or ())]
    is_aggregate = any(item.find(exp.AggFunc) for item in tree.expressions) or not isinstance(
        tree.parent, exp.CTE | None
    )
    equalities, columns = _read_conditions(conditions, table)
    return Statement(
        "read", table.name.lower(), mode, equalities, columns, is_aggregate=is_aggregate
    )


def _iter_writes(tree: Any, table: exp.Table) -> Iterator[Statement]:
    """An insert is one statement for each row of its `VALUES`."""
    if not isinstance(tree, exp.Insert):
        where = tree.args.get("where")
        yield Statement(
            "update" if isinstance(tree, exp.Update) else "delete",
            table.name.lower(),
            "",
            *_read_conditions([where], table),
            assignments=_read_assignments(tree.expressions),
            has_range=bool(where and where.find(exp.LT, exp.LTE, exp.GT, exp.GTE, exp.Between)),
        )
    elif isinstance(source := tree.expression, exp.Values):
        yield from (_read_insert(tree, table, row.expressions) for row in source.expressions)
    elif isinstance(source, exp.Select) and source.args.get("where"):
        raise _UnsupportedError
    else:
        yield _read_insert(tree, table, [])


def _read_insert(tree: Any, table: exp.Table, row: list[Any]) -> Statement:
    name, conflict = table.name.lower(), tree.args.get("conflict")
    names = [item.name.lower() for item in tree.this.expressions]
    values = dict.fromkeys(names, Operand()) | dict(
        zip(names, map(_read_operand, row), strict=False)
    )
    if conflict is None:
        return Statement(
            "insert", name, "ignore" if tree.args.get("ignore") else "fail", values=values
        )
    # MySQL ignores a conflict with `ON DUPLICATE KEY UPDATE id = id`.
    changes = [item for item in conflict.expressions if item.this != item.expression]
    keys = conflict.args.get("conflict_keys") or ()
    return Statement(
        "insert",
        name,
        "update" if changes else "ignore",
        *_read_conditions([conflict.args.get("where")], table),
        values,
        _read_assignments(changes),
        frozenset(column.name.lower() for key in keys for column in key.find_all(exp.Column)),
    )


def _read_conditions(
    conditions: list[Any], table: exp.Table
) -> tuple[dict[str, Operand], frozenset[str]]:
    def is_own_column(node: Any) -> bool:
        return isinstance(node, exp.Column) and node.table in ("", table.alias_or_name)

    equalities, columns = {}, set[str]()
    pending = [item.this if isinstance(item, exp.Where) else item for item in conditions if item]
    while pending:
        node = pending.pop().unnest()
        if isinstance(node, exp.And):
            pending += (node.this, node.expression)
            continue
        if isinstance(node, exp.EQ) and type(node.this) is type(node.expression) is exp.Tuple:
            pairs = zip(node.this.expressions, node.expression.expressions, strict=False)
            pending += (exp.EQ(this=left, expression=right) for left, right in pairs)
            continue
        nodes = node.walk(prune=lambda item: isinstance(item, exp.Subquery))
        columns |= {item.name.lower() for item in nodes if is_own_column(item)}
        if isinstance(node, exp.In) and is_own_column(node.this) and len(node.expressions) <= 1:
            equalities[node.this.name.lower()] = _read_operand(next(iter(node.expressions), None))
        elif isinstance(node, exp.EQ):
            left, right = (_remove_cast(item) for item in (node.this, node.expression))
            for column, value in ((left, right), (right, left)):
                if is_own_column(column) and not is_own_column(value):
                    equalities[column.name.lower()] = _read_operand(value)
    return equalities, frozenset(columns)


def _read_assignments(assignments: list[Any]) -> dict[str, Operand]:
    operands = {}
    for item in assignments:
        if not isinstance(item, exp.EQ) or not isinstance(item.this, exp.Column):
            raise _UnsupportedError
        name = item.this.name.lower()
        is_relative = any(
            column.name.lower() == name
            and column.table.lower() not in ("excluded", "new")
            and not isinstance(column.parent, exp.Anonymous)
            for column in item.expression.find_all(exp.Column)
        )
        operands[name] = Operand("relative") if is_relative else _read_operand(item.expression)
    return operands


def _remove_cast(node: Any) -> Any:
    while isinstance(node, exp.Cast | exp.Paren):
        node = node.this
    return node


def _read_operand(node: Any) -> Operand:
    node = _remove_cast(node)
    if isinstance(node, exp.Literal | exp.Boolean):
        return Operand(
            "literal", str(node.this).lower() if type(node) is exp.Boolean else node.this
        )
    if isinstance(node, exp.Placeholder) and node.name.startswith(_PARAMETER_PREFIX):
        return Operand("parameter", node.name.removeprefix(_PARAMETER_PREFIX))
    return Operand("generated") if node is not None and _is_generated(node) else Operand()


def _is_generated(node: Any) -> bool:
    """Return whether the database can give `node` another value in each attempt."""
    names = (f.name if isinstance(f, exp.Anonymous) else f.key for f in node.find_all(exp.Func))
    is_default = isinstance(node, exp.Var | exp.Column) and node.name.upper() == "DEFAULT"
    return is_default or any(_GENERATING_FUNCTION.fullmatch(name.lower()) for name in names)
