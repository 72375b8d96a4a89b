"""The functions, settings and tables of a database that are known not to concern a model."""

import functools
import re

import sqlglot

_NEUTRAL_FUNCTION = re.compile(
    r"""
      current_(?:database|query|role|schemas?|setting|user) | database | version | schema | user
    | (?:next|curr|last|set)val | last_insert_id | row_count | found_rows | connection_id
    | now | sysdate | (?:clock|statement|transaction|unix|utc)_timestamp | age | timezone | isfinite
    | txid_current | hashtext(?:extended)? | crc32 | digest | crypt | gen_salt | gen_random_bytes
    | uuid_(?:generate_v\w+|short|to_bin) | uuidv[47] | bin_to_uuid | (?:un)?hex | conv
    | pg_(?:backend_pid|is_in_recovery|sleep|typeof|get_\w+|\w+_is_visible|\w+_size
        |current_(?:wal_lsn|xact_id)|last_wal_replay_lsn) | (?:obj|col)_description | format_type
    | to_(?:ascii|hex|jsonb?|reg(?:class|proc|type)|tsvector) | (?:\w+_)?to_tsquery | plainto_\w+
    | ts_(?:headline|rank(?:_cd)?) | setweight | similarity | unaccent
    | jsonb?_(?:agg|array\w*|build_(?:array|object)|contains\w*|each\w*|extract\w*|insert|length
        |merge\w*|object\w*|path_\w+|populate_\w+|pretty|set|strip_nulls|to_record\w*|typeof
        |unquote|valid|value)
    | array_(?:dims|fill|lower|ndims|positions?|replace|to_json|upper) | cardinality | row_to_json
    | make_(?:date|interval|time|timestamp(?:tz)?) | (?:date|int[48]|num|ts|tstz)range
    | regexp_(?:match(?:es)?|split_to_\w+) | quote_(?:ident|literal|nullable) | format | btrim
    | lo_(?:close|create|open) | lowrite
    | octet_length | convert_(?:from|to|tz) | num_(?:non)?nulls | values | field | find_in_set
    """,
    re.VERBOSE,
)
_NEUTRAL_SETTING = re.compile(
    r"""
      [@:]\w+ | \w+\.\w+ | \w*timeout | max_execution_time | application_name | role
    | time | time_?zone | names | character | character_set_\w+ | collation_connection | lc_\w+
    | client_(?:encoding|min_messages) | (?:date|interval)style | extra_float_digits | bytea_output
    | \w*work_mem | enable_\w+ | jit\w* | plan_cache_mode | \w+_cost | max_parallel_\w+ | log_\w+
    | sql_(?:auto_is_null|mode|notes|safe_updates) | group_concat_max_len
    """,
    re.VERBOSE,
)
_NEUTRAL_VALUES = {
    "default_storage_engine": "innodb",
    "default_table_access_method": "heap",
    "search_path": r"default|(?:\$user\s*,\s*)?public(?:\s*,.*)?",
    "standard_conforming_strings": "on",
    "synchronous_commit": r"on|local|remote_\w+",
}
_SCOPE = r"\s*(?:(?:session|local)\s+|@@(?:session\.|local\.)?)?"
_ASSIGNMENT = re.compile(rf"{_SCOPE}([@:]*[\w.]+)\s*(?::?=|to\b)?(.*)", re.DOTALL)
_ASSIGNMENT_SEPARATOR = re.compile(r",(?=[^,=()]*=)")
_SYSTEM_TABLE = re.compile(
    r"pg_(?:am|attr\w+|class|collation|constraint|database|description|enum|extension|index\w*"
    r"|inherits|locks|namespace|proc|range|roles|sequences?|settings|stat\w*|tables|trigger|type"
    r"|views)"
)
_SYSTEM_SCHEMAS = ("pg_catalog", "information_schema", "performance_schema")


def is_neutral_function(name: str) -> bool:
    """Return whether the lower-case `name` is a built-in function without effects, or a keyword."""
    return name.upper() in _list_parser_names() or _NEUTRAL_FUNCTION.fullmatch(name) is not None


def list_unknown_settings(assignments: str) -> list[str]:
    """Return the settings that may matter among `assignments`, which is the text after `SET`."""
    names = []
    for text in _ASSIGNMENT_SEPARATOR.split(re.sub("['\"`]", "", assignments.lower())):
        name, value = match.groups() if (match := _ASSIGNMENT.match(text)) else (text.strip(), "")
        if name in _NEUTRAL_VALUES:
            is_neutral = bool(re.fullmatch(_NEUTRAL_VALUES[name], value.strip()))
        else:
            is_neutral = "no_backslash" not in value and bool(_NEUTRAL_SETTING.fullmatch(name))
        names += [] if is_neutral else [name]
    return names


def is_system_table(schema: str, name: str) -> bool:
    return schema in _SYSTEM_SCHEMAS or (not schema and _SYSTEM_TABLE.fullmatch(name) is not None)


@functools.cache
def _list_parser_names() -> frozenset[str]:
    names = {"BY", "CONFLICT", "CYCLE", "ELSIF", "KEY", "LOOP", "RETURN", "VARYING", "WHILE"}
    for dialect in map(sqlglot.Dialect.get_or_raise, ("postgres", "mysql")):
        parser = dialect.parser_class
        names.update(parser.FUNCTIONS, parser.FUNCTION_PARSERS, parser.NO_PAREN_FUNCTION_PARSERS)
        names.update(dialect.tokenizer_class.KEYWORDS)
    return frozenset(names)
