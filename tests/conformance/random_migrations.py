"""Random statements that change two small tables. The database refuses many of them."""

import random

TABLES = ("payments", "copy")
COLUMNS = ("a", "b", "c", "d")
_NAMES = ("u", "v", "a", "b", "a_2", "payments_pkey", "payments_a_key", "payments_a_idx")
_DEFAULT_NAMES = ("copy_a_key", "copy_a_idx", "payments_a_key1", "payments_a_b_key", "copy_pkey")
_COMMON_ACTIONS = (
    "ADD {column} {type} {option}",
    "ADD UNIQUE ({columns})",
    "ADD CONSTRAINT {name} UNIQUE ({columns})",
    "ADD PRIMARY KEY ({columns})",
    "ADD CONSTRAINT {name} CHECK (1 = 1)",
    "DROP {column}",
    "DROP CONSTRAINT {name}",
    "RENAME COLUMN {column} TO {column}",
    "RENAME TO {table}",
)
_COMMON_STATEMENTS = (
    "CREATE TABLE IF NOT EXISTS {table} (a {type} {option}, b {type} {option}, c int, {element})",
    "CREATE UNIQUE INDEX {name} ON {table} ({columns})",
    "CREATE INDEX {name} ON {table} ({columns})",
    "DROP TABLE copy",
    *("ALTER TABLE {table} {action}",) * 12,
    *("ALTER TABLE {table} {action}, {action}",) * 6,
)
_POSTGRESQL_GRAMMAR = {
    "type": ("int", "text", 'text COLLATE "C"', "varchar(9)", "required", "serial"),
    "option": ("", "", "NOT NULL", "UNIQUE", "CONSTRAINT {name} UNIQUE", "PRIMARY KEY"),
    "element": ("UNIQUE ({columns})", "UNIQUE (a), UNIQUE ({columns})", "d int"),
    "action": (
        *_COMMON_ACTIONS,
        "ADD UNIQUE NULLS NOT DISTINCT ({columns}) DEFERRABLE",
        "ADD UNIQUE ({columns}) INCLUDE ({column})",
        "ADD UNIQUE USING INDEX {name}",
        "ADD FOREIGN KEY ({column}) REFERENCES {table} (a) ON DELETE CASCADE",
        "ADD COLUMN IF NOT EXISTS {column} {type} {option}",
        "ALTER {column} SET NOT NULL",
        "ALTER {column} TYPE text",
        "DROP CONSTRAINT IF EXISTS {name}",
        "RENAME CONSTRAINT {name} TO {name}",
        "SET UNLOGGED",
        "SET LOGGED",
    ),
    "statement": (
        *_COMMON_STATEMENTS,
        "CREATE UNIQUE INDEX ON {table} ({columns})",
        "CREATE UNIQUE INDEX IF NOT EXISTS {name} ON {table} ({columns})",
        "CREATE UNIQUE INDEX ON {table} ({columns}) WHERE {column} IS NULL",
        "CREATE TABLE {table} (LIKE {table} INCLUDING ALL)",
        "CREATE TRIGGER {name} AFTER INSERT ON {table} EXECUTE FUNCTION touch()",
        "DROP TRIGGER IF EXISTS {name} ON {table}",
        "DROP INDEX IF EXISTS {name}",
        "ALTER INDEX {name} RENAME TO {name}",
    ),
}
_MYSQL_GRAMMAR = {
    "type": ("int", "varchar(9)", "varchar(9) COLLATE utf8mb4_bin", "nvarchar(9)"),
    "option": ("", "", "NOT NULL", "UNIQUE", "NOT NULL UNIQUE KEY", "KEY"),
    "element": ("UNIQUE ({columns}), KEY ({columns})", "KEY (a), UNIQUE ({columns})", "d int"),
    "action": (
        *_COMMON_ACTIONS,
        "ADD KEY ({columns})",
        "DROP CHECK {name}",
        "ADD UNIQUE KEY {name} ({columns})",
        "DROP INDEX {name}",
        "DROP PRIMARY KEY",
        "MODIFY {column} {type} {option}",
        "CHANGE {column} {column} {type} {option}",
        "RENAME INDEX {name} TO {name}",
        "DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_bin",
        "DEFAULT CHARSET=utf8mb4",
        "CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin",
    ),
    "statement": (*_COMMON_STATEMENTS, "CREATE TABLE {table} LIKE {table}"),
}


class _Expansions(dict):
    def __init__(self, grammar, generator):
        self._grammar = grammar | {
            "table": TABLES,
            "column": COLUMNS,
            "columns": ("a", "a", "b", "a, b", "b, c", "d"),
            "name": _NAMES * 2 + _DEFAULT_NAMES,
        }
        self._generator = generator

    def __missing__(self, symbol):
        return self._generator.choice(self._grammar[symbol]).format_map(self)


def create_statements(seed, is_mysql, count):
    expansions = _Expansions(
        _MYSQL_GRAMMAR if is_mysql else _POSTGRESQL_GRAMMAR, random.Random(seed)
    )
    first = "CREATE TABLE payments (a {type} {option}, b {type}, c int)".format_map(expansions)
    return [first, *(expansions["statement"] for _ in range(count))]
