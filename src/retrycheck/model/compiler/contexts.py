"""What the steps of a service can refer to."""

from collections.abc import Collection
from dataclasses import dataclass, field

from retrycheck.model.compiler.value_types import STRING, ValueType, build_field_type
from retrycheck.model.constructs.procedure_declarations import Procedure
from retrycheck.model.declarations import FieldType, Table
from retrycheck.model.intent import Flow
from retrycheck.model.linking.interfaces import Export
from retrycheck.model.steps import Call, Publish, Step, Write
from retrycheck.model.syntax.nodes import Node
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.model.syntax.references import Namespace, get_export_key
from retrycheck.schema.locations import Location

_NOUNS = {
    "topic": "a topic",
    "external": "an external",
    "operation": "an operation",
    "flow": "a flow",
    "procedure": "a procedure",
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

    def get_topic(self, name: str) -> Export:
        return self.exports.get(get_export_key("topic", name), _INVALID_EXPORT)

    def get_flow(self, name: str) -> Flow | None:
        return self.exports.get(get_export_key("flow", name), _INVALID_EXPORT).flow

    def can_compensate(self) -> bool:
        """Tell whether one of the procedures has `compensates`."""
        return any(e.procedure.has_compensations for e in self.exports.values() if e.procedure)

    def is_read_only(self, target: str) -> bool:
        external = self.exports.get(get_export_key("external", target), _INVALID_EXPORT).external
        return external is not None and external.idempotency == "read_only"


@dataclass(frozen=True)
class TableTypes:
    """A valid table, the types of its `columns`, and those of key columns that declare one.

    `key_types` has the type of each key position, or `UNKNOWN`. `indexes` has the columns of each
    of its `unique_indexes`.
    """

    table: Table
    columns: dict[str, ValueType]
    key_columns: dict[str, FieldType]
    key_types: list[ValueType]
    indexes: dict[str, tuple[str, ...]]


@dataclass
class ServiceContext:
    """A value of `tables` is `None` if the table is invalid.

    `item_count` is the model's `bounds.items`.
    `key_uses` holds the first typed use of each key position, by (kind, name, arity, index).

    The remaining members are checked once all operations are compiled. By table and key column,
    `enumerated_columns` has those that a `for_each` relies on, and `unlisted_keys` an insert whose
    value can be outside the list type. `signals` has the receiver, the key and the entries of each.
    """

    name: str
    reader: NodeReader
    imports: Imports
    tables: dict[str, TableTypes | None]
    item_count: int
    operations: dict[str, Node]
    key_uses: dict[tuple[str, str, int, int], tuple[ValueType, Node]] = field(default_factory=dict)
    enumerated_columns: set[tuple[str, str]] = field(default_factory=set)
    unlisted_keys: dict[tuple[str, str], Node] = field(default_factory=dict)
    signals: list[tuple[str, list[ValueType], dict[str, Node]]] = field(default_factory=list)
    awaited_signals: dict[str, set[str]] = field(default_factory=dict)
    _procedures: dict[str, Node] = field(default_factory=dict)

    def decode_procedure(self, name: str, procedure: Procedure) -> Node:
        """Return one tree for all uses. The linker has reported the errors of merging."""
        if name not in self._procedures:
            self._procedures[name] = NodeReader().merge_fragments(procedure.fragments)
        return self._procedures[name]

    def is_work(self, step: Step) -> bool:
        if not isinstance(step, Write | Publish | Call) or step.bookkeeping:
            return False
        return not (isinstance(step, Call) and self.imports.is_read_only(step.target))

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
        return build_field_type(ValueType(value_type.kinds))

    def infer_row_types(self, name: str, table: TableTypes) -> dict[str, FieldType]:
        keys = {column: self.infer_key_type(name, table, column) for column in table.table.key}
        return dict(sorted((keys | table.table.columns).items()))
