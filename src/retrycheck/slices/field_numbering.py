"""A digest of a slice that the rename of a field, column, binding or result member leaves equal.

Each such name is replaced with a distinct number, so equal digests imply slices that differ only
in those names. The numbers follow from where a name occurs, since mappings are sorted by name.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import asdict

from retrycheck.model.declarations import ListField, Operation
from retrycheck.model.expressions import BindingMember, InputField, RowColumn
from retrycheck.model.steps import Call, Iteration, Read, Return, Step, get_step_target, iter_steps
from retrycheck.schema.values import compute_digest
from retrycheck.slices.slices import Slice

# A check relates the fields of inputs by their names, so all inputs share one scope.
_INPUT_SCOPE = "input"
_RESULT_SCOPE = "result"
_BINDING_SCOPE = "binding"
# By class, the members that hold names of the current scope, or mappings with such keys.
_NAME_MEMBERS = {
    "Message": ("fields", "identity", "lists"),
    "Table": ("key", "columns", "initial_values", "transitions"),
    "Goal": ("key", "input_constraints"),
    **dict.fromkeys(("Requirement", "KeyFields"), ("key",)),
    **dict.fromkeys(("Insert", "Update", "Publish", "Call", "Return"), ("values", "assignments")),
}
_REFINEMENT_COUNT = 2
_SCALAR_TYPES = (str, int, bool, type(None))


class _Name(NamedTuple):
    scope: str
    name: str


class _Node(msgspec.Struct, gc=False):
    """`path` digests the way from the root."""

    label: object
    children: "Sequence[_Node]"
    is_ordered: bool
    has_name: bool
    digest: bytes = b""
    path: bytes = b""
    is_path_variable: bool = False


def digest_without_field_names(slice_: Slice) -> bytes:
    """No two declarations of `slice_` may have one name. Stored reports hold the result."""
    builder, numbers = _TreeBuilder(slice_), dict[_Name, int]()
    root, nodes = builder.build_slice_node(), builder.named_nodes
    for index in range(_REFINEMENT_COUNT):
        _update_digests(nodes, numbers)
        contexts, is_last = (
            _collect_contexts(nodes, is_first=index == 0),
            index == _REFINEMENT_COUNT - 1,
        )
        labels = {n: (tuple(sorted(each)), n if is_last else ()) for n, each in contexts.items()}
        ranks = {label: rank for rank, label in enumerate(sorted(set(labels.values())))}
        numbers = {name: ranks[label] for name, label in labels.items()}
    _update_digests(nodes, numbers)
    return root.digest


def _update_digest(node: _Node, label: object) -> None:
    digests = [child.digest for child in node.children]
    node.digest = compute_digest((label, digests if node.is_ordered else sorted(digests)))


def _update_digests(nodes: list[_Node], numbers: Mapping[_Name, int]) -> None:
    # Most nodes are one of a few uses of a name.
    known: dict[tuple[object, ...], bytes] = {}
    for node in nodes:
        label = ("name", numbers.get(node.label)) if type(node.label) is _Name else node.label
        if len(node.children) > 1:
            _update_digest(node, label)
        elif (key := (label, node.children[0].digest if node.children else b"")) in known:
            node.digest = known[key]
        else:
            _update_digest(node, label)
            known[key] = node.digest


def _collect_contexts(nodes: list[_Node], is_first: bool) -> dict[_Name, list[bytes]]:
    """Only a path through an unordered node depends on the numbers."""
    contexts = defaultdict[_Name, list[bytes]](list)
    for node in reversed(nodes):
        if type(node.label) is _Name:
            contexts[node.label].append(node.path)
        if is_first or node.is_path_variable or not node.is_ordered:
            for index, child in enumerate(node.children):
                if child.has_name:
                    position = index if node.is_ordered else child.digest
                    child.path = compute_digest((node.path, position))
                    child.is_path_variable = node.is_path_variable or not node.is_ordered
    return contexts


class _TreeBuilder:
    def __init__(self, slice_: Slice) -> None:
        self._slice = slice_
        self._input_names = {
            operation.poll.table if operation.poll else operation.topic or operation.name
            for operation in (slice_.operation, *slice_.peers)
        }
        self._binding_scopes = defaultdict[str, set[str | None]](set)
        # The nodes with a name at or below them, each after its children.
        self.named_nodes: list[_Node] = []
        self._leaves: dict[tuple[type, object], _Node] = {}

    def _add_node(
        self, label: object, children: Sequence[_Node] = (), is_ordered: bool = True
    ) -> _Node:
        """The digest of a node without names is final."""
        node = _Node(label, children, is_ordered, type(label) is _Name)
        for child in children:
            node.has_name |= child.has_name
        if node.has_name:
            self.named_nodes.append(node)
        else:
            _update_digest(node, label)
        return node

    def _get_leaf(self, value: object) -> _Node:
        if (key := (type(value), value)) not in self._leaves:
            self._leaves[key] = self._add_node(value)
        return self._leaves[key]

    def _build_list_node(self, value: ListField, scope: str) -> _Node:
        children = [self._add_node(_Name(scope, value.length_field))]
        for element in value.elements:
            members = [
                self._add_node(_Name(scope, name), [self._get_leaf(index in value.key)])
                for index, name in enumerate(element)
            ]
            children.append(self._add_node((), members, is_ordered=False))
        return self._add_node("ListField", children)

    def build_slice_node(self) -> _Node:
        members = asdict(self._slice)
        declarations = [
            self._add_node((member, name), [self._build_node(value, self._get_scope(name))])
            for member in ("tables", "callees", "topics")
            for name, value in members.pop(member).items()
        ]
        return self._add_node("Slice", [*declarations, self._build_node(members, _INPUT_SCOPE)])

    def _get_scope(self, declaration_name: str) -> str:
        return _INPUT_SCOPE if declaration_name in self._input_names else declaration_name

    def _define_bindings(self, operation: Operation) -> None:
        self._binding_scopes.clear()
        for step in iter_steps(operation.steps):
            scope = self._get_scope(step.table) if isinstance(step, Read) else None
            binding = getattr(step, "binding", None) or ""
            self._binding_scopes[binding].add(_RESULT_SCOPE if isinstance(step, Call) else scope)

    def _build_member_node(self, value: BindingMember) -> _Node:
        """A built-in member, or one of a binding with several scopes, keeps its name."""
        scopes = self._binding_scopes[value.binding]
        keeps_name = len(scopes) != 1 or None in scopes or value.member == "outcome"
        names = [
            self._add_node(_Name(scope, value.member)) for scope in sorted(filter(None, scopes))
        ]
        return self._add_node(
            ("BindingMember", keeps_name and value.member),
            [self._add_node(_Name(_BINDING_SCOPE, value.binding)), *names],
        )

    def _build_node(self, value: object, scope: str) -> _Node:
        if type(value) in _SCALAR_TYPES or (type(value) is tuple and not value):
            return self._get_leaf(value)
        if isinstance(value, InputField | RowColumn):
            name = _Name(_INPUT_SCOPE if isinstance(value, InputField) else scope, value.name)
            return self._add_node(type(value).__name__, [self._add_node(name)])
        if isinstance(value, BindingMember):
            return self._build_member_node(value)
        if isinstance(value, Iteration):
            return self._add_node(
                (value.loop, value.position), [self._add_node(_Name(_INPUT_SCOPE, value.field))]
            )
        if isinstance(value, ListField):
            return self._build_list_node(value, scope)
        if isinstance(value, tuple | dict):
            items = value.items() if isinstance(value, dict) else value
            return self._add_node((), [self._build_node(item, scope) for item in items])
        is_struct = isinstance(value, msgspec.Struct)
        return self._build_struct_node(value, scope) if is_struct else self._add_node(value)

    def _build_struct_node(self, value: Any, scope: str) -> _Node:
        if isinstance(value, Operation):
            self._define_bindings(value)
        elif isinstance(value, Return):
            scope = _RESULT_SCOPE
        elif isinstance(value, Step):
            scope = self._get_scope(get_step_target(value))
        label = type(value).__name__
        children = []
        for member, item in asdict(value).items():
            if item and member in _NAME_MEMBERS.get(label, ()):
                is_ordered = (label, member) == ("Table", "key")
                children.append(self._build_names_node(item, scope, is_ordered))
            elif item and (member == "binding" or label == "Binding"):
                children.append(self._add_node(_Name(_BINDING_SCOPE, item)))
            elif member == "bindings":
                children += (
                    self._add_node(_Name(_BINDING_SCOPE, n), [self._build_node(v, scope)])
                    for n, v in item
                )
            else:
                children.append(self._build_node(item, scope))
        return self._add_node(label, children)

    def _build_names_node(
        self, names: tuple[str, ...] | dict[str, object], scope: str, is_ordered: bool
    ) -> _Node:
        items = names if isinstance(names, dict) else dict.fromkeys(names)
        entries = [
            self._add_node(_Name(scope, n), [self._build_node(v, scope)]) for n, v in items.items()
        ]
        return self._add_node((), entries, is_ordered)
