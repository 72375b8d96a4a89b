"""Compile the `key`, `where`, `values` and `set` of a step against their targets."""

import itertools
from collections.abc import Sequence

from retrycheck.model.compiler.contexts import ServiceContext, TableTypes
from retrycheck.model.compiler.expression_parser import ExpressionParser
from retrycheck.model.compiler.key_words import KeyKind, KeyPart, check_key_words
from retrycheck.model.compiler.names import Term
from retrycheck.model.compiler.scopes import Definition, Scope
from retrycheck.model.compiler.value_types import (
    UNKNOWN,
    ValueType,
    get_value_type,
)
from retrycheck.model.declarations import Message
from retrycheck.model.errors import format_location
from retrycheck.model.expressions import Binding, Constant, Expression, InputField
from retrycheck.model.lists import format_element_field, get_list_type, get_scalar_fields
from retrycheck.model.syntax.nodes import Node, get_items, is_null
from retrycheck.model.syntax.reader import INTEGER_PATTERN, describe_node, get_text, quote_text
from retrycheck.schema.locations import Location

Entries = dict[str, Node]

_INVALID_ROW = Definition("row")
_WORD_CLASSES = frozenset({Constant, Binding})


class ArgumentCompiler:
    def __init__(self, context: ServiceContext, scope: Scope, parser: ExpressionParser) -> None:
        self._context = context
        self._reader = context.reader
        self._scope = scope
        self._parser = parser

    def compile_row(
        self, entries: Entries, kind: str, option: str = "key"
    ) -> tuple[str, TableTypes | None, tuple[Expression, ...], Definition]:
        """Return the name, the table, the `key` or `prefix` and the row's types of a statement."""
        name, table = self._context.find_table(entries[kind])
        if table is None or option not in entries:
            self.compile_key(entries.get(option), "lock", "")
            return name, table, (), _INVALID_ROW
        names = table.table.key
        key = self.compile_key(entries[option], "table", name, table.key_types)
        if len(key) > len(names) or (option == "key" and len(key) < len(names)):
            message = f"the key of `{name}` needs {len(names)} value(s), not {len(key)}"
            hint = f"give a value for each of: {', '.join(names)}"
            if option == "prefix":
                hint = f"give values for the first columns of: {', '.join(names)}"
            self._reader.report(entries[option], "key-arity", message, hint)
            return name, table, (), _INVALID_ROW
        columns = dict(table.columns)
        for column, declared, term in zip(names, table.key_types, key, strict=False):
            columns[column] = ValueType(term.value_type.kinds) if declared is UNKNOWN else declared
        for column in names[len(key) :]:
            columns[column] = get_value_type(self._context.infer_key_type(name, table, column))
        if kind == "insert" and table.key_columns:
            for column, declared, term in zip(names, table.key_types, key, strict=True):
                values = term.value_type.members or term.value_type.literals
                is_literal = term.value_type.members or isinstance(term.expression, Constant)
                if declared.members and not (is_literal and all(map(declared.has_member, values))):
                    self._context.unlisted_keys.setdefault((name, column), entries[option])
        row = Definition("row", columns=columns)
        return name, table, tuple([term.expression for term in key]), row

    def compile_key(
        self, node: Node | None, kind: KeyKind, name: str, targets: Sequence[ValueType] = ()
    ) -> list[Term]:
        """Compile a key, and check each position against its other uses in the service."""
        if node is None:
            return []
        items = get_items(node)
        if is_null(node):
            self._reader.report(
                node.get_key_location(),
                "invalid-value",
                "`key` has no value",
                "write an expression",
            )
        parts: list[tuple[Node, Definition | None]] = []
        for item in items:
            key = self._scope.find_key(item) if self._scope.has_list_arguments else None
            parts += [(item, part) for part in key.parts] if key else [(item, None)]
        terms, words, items = [], [], [item for item, _ in parts]
        for index, (item, part) in enumerate(parts):
            target = targets[index] if index < len(targets) else UNKNOWN
            if part is None or part.alias is None:
                term = self._parser.compile_value(item, target)
                words.append(self.find_word(term.expression, item))
            else:
                term = self._parser.check_value(item, Term(part.alias, part.value_type, 0), target)
                words.append(part.word)
            terms.append(term)
            if name and term.value_type.kinds:
                self._check_key_use(
                    (kind, name, len(targets) or len(items), index), term.value_type, item
                )
        self._check_words(kind, [term.expression for term in terms], items, words)
        return terms

    def find_word(self, expression: Expression, node: Node) -> str | None:
        """Return the unquoted word that `expression` is, itself or through `let`."""
        if type(expression) not in _WORD_CLASSES:
            return None
        definitions = self._scope.bindings.get(get_text(node).strip("() "), ())
        if isinstance(expression, Binding) or any(item.alias for item in definitions):
            return next((item.word for item in definitions if item.word), None)
        if isinstance(expression, Constant) and isinstance(expression.value, str):
            if get_text(node).partition(".")[0] in self._scope.bindings and "." in get_text(node):
                return None  # A key column of the row of a `for_each`.
            is_quoted = "'" in get_text(node) or '"' in get_text(node)
            return None if is_quoted else expression.value or None
        return None

    def _check_words(
        self, kind: KeyKind, key: list[Expression], nodes: list[Node], words: list[str | None]
    ) -> None:
        if any(words):
            parts = [
                KeyPart(node, word, isinstance(part, Binding))
                for part, node, word in zip(key, nodes, words, strict=True)
            ]
            check_key_words(self._reader, kind, parts)

    def _check_key_use(
        self, position: tuple[str, str, int, int], value_type: ValueType, node: Node
    ) -> None:
        first_type, first_node = self._context.key_uses.setdefault(position, (value_type, node))
        if first_type is value_type or first_type.is_compatible(value_type):
            return
        kind, name, _, _ = position
        # The key of a lock or a call has no column type, so a string may stand beside any value.
        if kind == "table" or {"int", "bool"} <= first_type.kinds | value_type.kinds:
            message = (
                f"this key of `{name}` is {value_type.describe()}, but it is "
                f"{first_type.describe()} at {format_location(first_node.get_location())}"
            )
            self._reader.report(
                node, "type-mismatch", message, "use one type for each key position"
            )

    def compile_where(self, entries: Entries, row: Definition) -> Expression | None:
        return self._parser.compile_condition(entries["where"], row) if "where" in entries else None

    def compile_columns(
        self, node: Node | None, table: TableTypes | None, row: Definition | None
    ) -> dict[str, Expression]:
        types = table.columns if table else None
        entries = self._reader.read_mapping(node, "`values` or `set`")
        for column, item in entries.items() if types and row else ():
            text = get_text(item) or ""
            is_signed = text.startswith("+") and INTEGER_PATTERN.fullmatch(text)
            if is_signed and types and column in types and "int" in types[column].kinds:
                message = f"`{text}` assigns {text[1:]} to `{column}`, and does not add to it"
                hint = f"write `row.{column} + {text[1:]}`, or `{text[1:]}`"
                self._reader.report(item, "invalid-expression", message, hint)
        return self._compile_values(entries, types, "a column outside the key", row)

    def compile_message(
        self, step: Location, node: Node | None, name: str, message: Message | None
    ) -> dict[str, Expression]:
        """Compile the `values` of a step that sends the fields of `message`, or else any names."""
        entries = self._reader.read_mapping(node, "`values` or `set`")
        lists = {}
        for field, item in (
            entries.items() if self._scope.lists or (message and message.lists) else ()
        ):
            if field in message.lists if message else self._scope.find_list(get_text(item)):
                lists[field] = self._compile_list(field, item, message)
        scalars = (
            {field: item for field, item in entries.items() if field not in lists}
            if lists
            else entries
        )
        if message is None:
            values = self._compile_values(scalars, None, "", None)
        else:
            fields = get_scalar_fields(message)
            types = {field: get_value_type(field_type) for field, field_type in fields.items()}
            values = self._compile_values(scalars, types, f"a field of `{name}`", None)
            omitted = [field for field in (*fields, *message.lists) if field not in entries]
            # A topic can gain an optional field before each of its publishers sends it.
            optional = {f for f in omitted if f in fields and fields[f].optional}
            if missing := [f for f in omitted if f not in optional or f in message.identity]:
                self._reader.report(
                    node.get_key_location() if node else step,
                    "missing-field",
                    f"`values` lacks {quote_text(', '.join(missing))}",
                    f"give every field of `{name}` a value; only an `optional` one may be omitted",
                )
            elif values.keys() >= set(message.identity):
                nodes = [entries[field] for field in message.identity]
                key = [values[field] for field in message.identity]
                self._check_words("identity", key, nodes, list(map(self.find_word, key, nodes)))
            if optional:
                values = dict(sorted((values | dict.fromkeys(optional, Constant(None))).items()))
        for elements in lists.values():
            values |= elements
        return dict(sorted(values.items())) if lists else values

    def _compile_list(
        self, name: str, node: Node, message: Message | None
    ) -> dict[str, Expression]:
        """Desugar `name: input.<list>`. An element that only the receiver's bound has is `null`."""
        source = self._scope.find_list(get_text(node))
        if source is None:
            if self._scope.fields is not None:
                text = f"`{name}` is a list, and {describe_node(node)} is not one"
                hint = "send a `list_of` field of the input whole, as in `input.parcels`"
                self._reader.report(node, "type-mismatch", text, hint)
            return {}
        members = self._scope.lists[source].members
        item_count = self._scope.item_count
        if message is not None:
            expected = get_list_type(message, name).members
            if not all(
                member in members
                and get_value_type(members[member]).is_storable(get_value_type(item))
                for member, item in expected.items()
            ):
                text = f"the elements of `input.{source}` do not have the type of those of `{name}`"
                hint = "declare both lists with the same members and types"
                self._reader.report(node, "type-mismatch", text, hint)
            members, item_count = expected, len(message.lists[name].elements)
        values: dict[str, Expression] = {f"{name}.length": InputField(f"{source}.length")}
        for position, member in itertools.product(range(item_count), members):
            values[format_element_field(name, position, member)] = (
                InputField(format_element_field(source, position, member))
                if position < self._scope.item_count
                else Constant(None)
            )
        return values

    def _compile_values(
        self,
        entries: Entries,
        types: dict[str, ValueType] | None,
        noun: str,
        row: Definition | None,
    ) -> dict[str, Expression]:
        """Compile assignments to the names of `types`, or to any names if that is `None`."""
        values: dict[str, Expression] = {}
        for name, item in sorted(entries.items()):
            if types is None or name in types:
                target = types[name] if types else UNKNOWN
                values[name] = self._parser.compile_value(item, target, row).expression
            else:
                self._reader.report_unknown_name(item.get_key_location(), noun, name, types)
                values[name] = Constant(None)
        return values
