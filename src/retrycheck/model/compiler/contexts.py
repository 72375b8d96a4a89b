"""What the steps of a service can refer to."""

from collections.abc import Collection
from dataclasses import dataclass, field

from retrycheck.model.compiler.value_types import BOOLEAN, INTEGER, STRING, ValueType
from retrycheck.model.declarations import FieldType, Table
from retrycheck.model.linking.interfaces import Export, Namespace, get_export_key
from retrycheck.model.syntax.nodes import Node
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.schema.locations import Location

_NOUNS = {
    "topic": "a topic",
    "external": "an external",
    "operation": "an operation",
    "flow": "a flow",
}
_INVALID_EXPORT = Export(b"")


@dataclass(frozen=True)
class Imports:
    """The exports that one declaration refers to.

    `all_keys` holds the key of every export of the model, for hints only. It is `None` if a file
    could not be parsed: a missing name may then be in that file, and is not reported.
    """

    exports: dict[str, Export]
    all_keys: Collection[str] | None

    def find_export(
        self, reader: NodeReader, namespace: Namespace, name: str, source: Node | Location
    ) -> Export:
        """Return the export of `name`, or report it and return one with no member set."""
        export = self.exports.get(get_export_key(namespace, name))
        if export is None and name and self.all_keys is not None:
            prefix = get_export_key(namespace, "")
            names = [key.removeprefix(prefix) for key in self.all_keys if key.startswith(prefix)]
            reader.report_unknown_name(
                source, f"{_NOUNS[namespace]} of the model", name, sorted(names)
            )
        return export or _INVALID_EXPORT

    def is_read_only(self, target: str) -> bool:
        external = self.exports.get(get_export_key("external", target), _INVALID_EXPORT).external
        return external is not None and external.idempotency == "read_only"


@dataclass(frozen=True)
class TableTypes:
    """A valid table, the types of its `columns`, and those of key columns that declare one.

    `key_types` has the type of each key position, or `UNKNOWN`.
    """

    table: Table
    columns: dict[str, ValueType]
    key_columns: dict[str, FieldType]
    key_types: list[ValueType]


@dataclass
class ServiceContext:
    """A value of `tables` is `None` if the table is invalid.

    `item_count` is the model's `bounds.items`.
    `key_uses` holds the first typed use of each key position, by (kind, name, arity, index).
    """

    name: str
    reader: NodeReader
    imports: Imports
    tables: dict[str, TableTypes | None]
    item_count: int
    key_uses: dict[tuple[str, str, int, int], tuple[ValueType, Node]] = field(default_factory=dict)

    def find_table(self, node: Node) -> tuple[str, TableTypes | None]:
        """Return the name at `node` and its table, or report that the service has none."""
        name = self.reader.read_name(node)
        if name and name not in self.tables and self.imports.all_keys is not None:
            noun = f"a table of the service `{self.name}`"
            self.reader.report_unknown_name(node, noun, name, self.tables)
        return name, self.tables.get(name)

    def infer_key_type(self, name: str, table: TableTypes, column: str) -> FieldType:
        """Return the declared type of a key column, or else that of its first use so far."""
        if column in table.key_columns:
            return table.key_columns[column]
        key = table.table.key
        value_type, _ = self.key_uses.get(
            ("table", name, len(key), key.index(column)), (STRING, None)
        )
        if value_type.kinds == INTEGER.kinds:
            return FieldType("int")
        return FieldType("bool" if value_type.kinds == BOOLEAN.kinds else "string")
