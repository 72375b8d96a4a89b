"""The names that an expression can refer to."""

from dataclasses import dataclass, field
from typing import Literal

from retrycheck.model.compiler.value_types import UNKNOWN, ValueType, join_types
from retrycheck.model.constructs.products import ProductBuilder
from retrycheck.model.declarations import FieldType
from retrycheck.model.expressions import Binary, Constant, Expression, Fresh, InputField, Unary
from retrycheck.model.lists import ListType
from retrycheck.model.syntax.nodes import Node
from retrycheck.model.syntax.reader import get_text
from retrycheck.schema.values import Value

# Begins the name of a binding that the steps of another frame have defined.
HIDDEN_PREFIX = "\0"


class Definition(Value, frozen=True, eq=False):
    """One definition of a binding.

    `value_type` is the type of a `value`, or of the outcome of a `call` or `lookup`. `columns`
    holds the types of the members of a `row`, of the `totals` of a prefix read, or of an `element`
    of a list; it is `None` if these are invalid. `word` is the unquoted word that a `let` binds,
    and `is_write` marks the Boolean of a write. `alias` stands for a `value` that is an argument,
    and `aliases` for members of a `row`. A `key` is an argument that is the list of `parts`.
    """

    kind: Literal["value", "row", "totals", "call", "lookup", "element", "key"]
    value_type: ValueType = UNKNOWN
    columns: dict[str, ValueType] | None = None
    word: str | None = None
    is_write: bool = False
    alias: Expression | None = None
    aliases: dict[str, Expression] | None = None
    parts: tuple["Definition", ...] = ()


# The definitions of each binding on the paths that reach a step. The tuple is empty if the
# defining step is invalid.
Bindings = dict[str, tuple[Definition, ...]]


@dataclass(slots=True)
class Scope:
    """The state of one operation while its steps are compiled in order.

    `fields` holds the input's fields outside `lists`, and is `None` if the input is invalid.
    `binding_names` holds the names that any step of the operation binds, and `let_names` those
    that a `let` or a `for_each` binds. `core_names` maps a binding of the current iteration to its
    name after desugaring, which for an element is that of an input field. `field_types` omits a
    polled row, whose columns can all be `null`. In a `durable` operation, `operand_types` has the
    type of each use of a binding.
    """

    fields: dict[str, ValueType] | None
    binding_names: frozenset[str] = frozenset()
    let_names: frozenset[str] = frozenset()
    lists: dict[str, ListType] = field(default_factory=dict)
    item_count: int = 0
    has_input: bool = True
    has_compensations: bool = False
    bindings: Bindings = field(default_factory=dict)
    core_names: dict[str, str] = field(default_factory=dict)
    reachable: bool = True
    fresh_count: int = 0
    field_types: dict[str, FieldType] = field(default_factory=dict)
    operand_types: dict[Expression, ValueType] | None = None
    products: ProductBuilder = field(default_factory=ProductBuilder)
    has_derived_values: bool = False
    has_list_arguments: bool = False

    def list_bindings(self) -> list[str]:
        return [name for name in self.bindings if not name.startswith(HIDDEN_PREFIX)]

    def find_key(self, node: Node) -> Definition | None:
        """Return the list that `node` names, if it is a parameter whose argument is one."""
        definitions = self.bindings.get(get_text(node), ())
        return definitions[0] if definitions and definitions[0].kind == "key" else None

    def record_operand(self, operand: Expression, value_type: ValueType) -> None:
        if (types := self.operand_types) is not None:
            types[operand] = join_types(types.get(operand, value_type), value_type)

    def can_be_null(self, expression: Expression) -> bool:
        if isinstance(expression, InputField):
            return (
                expression.name not in self.field_types
                or self.field_types[expression.name].optional
            )
        if isinstance(expression, Constant):
            return expression.value is None
        return not isinstance(expression, Fresh | Unary | Binary)

    def get_core_name(self, name: str) -> str:
        return self.core_names.get(name, name)

    def find_list(self, text: str) -> str | None:
        """Return the list that the expression `text` names, if it is `input.<list>`."""
        name = text.strip().removeprefix("input.")
        return name if name in self.lists and name != text.strip() else None


def join_bindings(first: Bindings, second: Bindings) -> Bindings:
    joined = dict(first)
    for name, definitions in second.items():
        existing = joined.setdefault(name, definitions)
        if existing is not definitions:
            joined[name] = tuple(dict.fromkeys(existing + definitions))
    return joined
