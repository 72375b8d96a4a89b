"""Finds the declarations, fields and columns that steps and their expressions read."""

from collections.abc import Iterable, Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Exists,
    Expression,
    InputField,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.steps import Call, Let, Lookup, Publish, Step, get_step_target
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.steps import Reference


def get_input_key(service: str, operation: Operation) -> str:
    if operation.poll is not None:
        return f"table {service}.{operation.poll.table}"
    return f"request {operation.name}" if operation.topic is None else f"topic {operation.topic}"


def get_declaration_key(service: str, step: Step) -> str:
    target = get_step_target(step)
    if isinstance(step, Call | Lookup):
        is_callee = isinstance(step, Call) and step.calls_operation
        return f"{'operation' if is_callee else 'external'} {target}"
    if isinstance(step, Publish):
        return f"topic {target}"
    return target and f"table {service}.{target}"


class ReferenceResolver:
    """Follows bindings to their definitions. Call `define_bindings` for each step, in preorder."""

    def __init__(self, operation: Operation) -> None:
        self._service = get_service_name(operation.name)
        # The declaration key of the step that defines a binding, and what that step reads.
        self._bindings: dict[str, tuple[str, tuple[Reference, ...]]] = {}

    def define_bindings(self, step: Step) -> None:
        for name, value in step.bindings if isinstance(step, Let) else ():
            self._bindings[name] = "", self.list_references(step, [value])
        if binding := getattr(step, "binding", None):
            where = getattr(step, "where", None)
            key = (*getattr(step, "key", ()), *getattr(step, "prefix", ()))
            references = self.list_references(step, (*key, where) if where else key)
            self._bindings[binding] = get_declaration_key(self._service, step), references

    def list_references(
        self, step: Step, expressions: Iterable[Expression]
    ) -> tuple[Reference, ...]:
        """Return what `expressions` of `step` read, in order of first occurrence."""
        nodes = iter_nodes(expressions)
        return tuple(dict.fromkeys(r for node in nodes for r in self._iter_references(step, node)))

    def _iter_references(self, step: Step, node: Expression) -> Iterator[Reference]:
        if isinstance(node, InputField):
            yield "", node.name
        elif isinstance(node, RowColumn):
            yield get_declaration_key(self._service, step), node.name
        elif isinstance(node, Binding | BindingMember | Exists):
            name = node.name if isinstance(node, Binding) else node.binding
            key, references = self._bindings.get(name, ("", ()))
            if key:
                yield key, node.member if isinstance(node, BindingMember) else ""
            yield from references
