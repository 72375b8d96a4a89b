"""Lower each derived value to a tuple, and widen each slot that `derived_layouts` has found.

The first part of `charge_id` is the tag, and the others are `charge_id~1` and so on. Any other
value is its own first part, and has fillers for the rest.
"""

import functools
from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from retrycheck.model.compiler.services import CompiledService
from retrycheck.model.constructs.derived_layouts import Layout
from retrycheck.model.constructs.derived_slots import OPTIONAL_KINDS, Slot, SlotVisitor, name_part
from retrycheck.model.constructs.derived_values import is_derived, split_derived_value
from retrycheck.model.constructs.runtime_facts import Facts
from retrycheck.model.declarations import FieldType, Message, Operation, Service, Table
from retrycheck.model.expressions import (
    ABSENT_TEXT,
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    Unary,
    join_conditions,
)
from retrycheck.model.intent import Flow, Intent
from retrycheck.schema.facts import KeyFields
from retrycheck.schema.values import Scalar, compute_digest

Layouts = Mapping[Slot, Layout]

_FILLERS: dict[str, Scalar] = {"string": ABSENT_TEXT, "int": 0, "bool": False}
_PART_TYPES = {"string": FieldType("string"), "int": FieldType("int"), "bool": FieldType("bool")}
_NULL = Constant(None)


def widen_names(layouts: Layouts, owner: Slot, names: Iterable[str]) -> tuple[str, ...]:
    return tuple(
        name_part(name, position)
        for name in names
        for position in range(1 + len(layouts.get((*owner, name), ())))
    )


def widen_message(layouts: Layouts, owner: Slot, message: Message) -> Message:
    fields = _widen_types(layouts, owner, message.fields)
    if len(fields) == len(message.fields):
        return message
    return replace(message, fields=fields, identity=widen_names(layouts, owner, message.identity))


def widen_service(layouts: Layouts, compiled: CompiledService, intent: Intent) -> CompiledService:
    """The result has the objects of `compiled` for what stays equal."""
    service, widener = compiled.service, _Widener(compiled.service, intent, layouts)
    tables = {name: widener.convert_table(name, table) for name, table in service.tables.items()}
    operations, counts, digests = {}, {}, dict(compiled.operation_digests)
    for name, operation in service.operations.items():
        widened = widener.convert_operation(operation)
        operations[name] = operation if widened == operation else widened
        if operations[name] is widened:
            digests[name] = compute_digest(widened)
        if name in service.counts:
            counts[name] = widener.convert_counts(service.counts[name])
    if (tables, digests, counts) == (service.tables, compiled.operation_digests, service.counts):
        return compiled
    digest = compute_digest((service.digest, tables, digests, counts))
    return replace(
        compiled,
        cache_key=compiled.cache_key + digest,
        service=replace(
            service, tables=tables, operations=operations, counts=counts, digest=digest
        ),
        operation_digests=digests,
    )


def widen_intent(layouts: Layouts, intent: Intent) -> Intent:
    widener = _Widener(Service("", {}, {}, b""), intent, layouts)
    effects = {
        name: replace(effect, once_per=widen_names(layouts, ("effect", name), names))
        if (names := widener.list_effect_names(name))
        else effect
        for name, effect in intent.effects.items()
    }
    flows = {name: widener.convert_flow(name, flow) for name, flow in intent.flows.items()}
    widened = replace(intent, effects=effects, flows=flows)
    return intent if widened == intent else widened


def widen_facts(
    layouts: Layouts, facts: Facts, services: Iterable[Service], intent: Intent
) -> Facts:
    """Widen the keys in the `ordering` of topics, and in the `routing` of `services`."""
    owners: dict[tuple[str, str, str], Slot] = {
        ("topics", str(slot[1]), "ordering"): slot[:2] for slot in layouts if slot[0] == "topic"
    }
    for service in services:
        widener = _Widener(service, intent, layouts)
        for name, operation in service.operations.items():
            owners["operations", name, "routing"] = widener.get_input_slot(operation)
    changes = {
        path: replace(value, key=key)
        for path, owner in owners.items()
        if isinstance(value := facts.get(path), KeyFields)
        and (key := widen_names(layouts, owner, value.key)) != value.key
    }
    return facts | changes if changes else facts


def _widen_types(
    layouts: Layouts, owner: Slot, types: dict[str, FieldType]
) -> dict[str, FieldType]:
    parts = {
        name_part(name, position): replace(
            _PART_TYPES[kind],
            namespace="" if kind == "bool" else item.namespace,
            message_types=item.message_types,
        )
        for name, item in types.items()
        for position, kind in enumerate(layouts.get((*owner, name), ()), 1)
    }
    return dict(sorted((types | parts).items())) if parts else types


class _Widener(SlotVisitor):
    def __init__(self, service: Service, intent: Intent, layouts: Layouts) -> None:
        super().__init__(service, intent)
        self._layouts = layouts

    def expand_value(self, value: Expression, target: Slot, row: Slot) -> list[Expression]:
        layout = self._layouts.get(target, ())
        if target[0] in OPTIONAL_KINDS and self.find_slots(value, row):
            layout = self._get_layout(value, row)
        return self._list_parts(value, layout, row)

    def convert_comparison(self, comparison: Binary, row: Slot) -> Expression:
        sides = (comparison.left, comparison.right)
        layout = self._get_layout(sides[0], row) or self._get_layout(sides[1], row)
        if not layout:
            return comparison
        left, right = (self._list_parts(side, layout, row) for side in sides)
        if _NULL in sides:
            return replace(comparison, left=left[0], right=right[0])
        first, *others = map(functools.partial(Binary, "=="), left, right)
        condition = join_conditions((first, *others))
        if all(map(self._can_be_null, sides)):
            # The other parts of `null` are `null` for a missing row, and otherwise fillers.
            rest = Binary("or", Binary("==", left[0], _NULL), join_conditions(others))
            condition = Binary("and", first, rest)
        return condition if comparison.operator == "==" else Unary("not", condition)

    def convert_table(self, name: str, table: Table) -> Table:
        layouts, row = self._layouts, self.get_row_slot(name)
        initial_values = table.initial_values | {
            name_part(column, position): (_FILLERS[kind],)
            for column in table.initial_values
            for position, kind in enumerate(layouts.get((*row, column), ()), 1)
        }
        return replace(
            super().convert_table(name, table),
            key=widen_names(layouts, row, table.key),
            columns=_widen_types(layouts, row, table.columns),
            initial_values=dict(sorted(initial_values.items())),
        )

    def convert_operation(self, operation: Operation) -> Operation:
        layouts, owner = self._layouts, self.get_input_slot(operation)
        requirements = {
            name: replace(item, key=widen_names(layouts, owner, item.key))
            for name, item in operation.requirements.items()
        }
        message = widen_message(layouts, owner, operation.input)
        return replace(
            super().convert_operation(operation), input=message, requirements=requirements
        )

    def convert_flow(self, name: str, flow: Flow) -> Flow:
        convert = functools.partial(self.convert_conditions, row=("flow", name))
        return replace(
            flow,
            key=widen_names(self._layouts, ("flow", name), flow.key),
            invariant=convert(flow.invariant),
            before={counter: convert(items) for counter, items in flow.before.items()},
            final_state=convert(flow.final_state),
            assumed_invariant=convert(flow.assumed_invariant),
            assumed_final_state=convert(flow.assumed_final_state),
        )

    def _get_layout(self, value: Expression, row: Slot) -> Layout:
        return next((self._layouts.get(slot, ()) for slot in self.find_slots(value, row)), ())

    def _can_be_null(self, value: Expression) -> bool:
        if isinstance(value, InputField) and self.operation and self.operation.poll is None:
            return self.operation.input.fields[value.name].optional
        return not isinstance(value, Constant | Fresh | Binary)

    def _list_parts(self, value: Expression, layout: Layout, row: Slot) -> list[Expression]:
        if not layout:
            return [value]
        if is_derived(value):
            return self._list_derived_parts(value, layout, row)
        if not self._get_layout(value, row):
            return [value, *(Constant(_FILLERS[kind]) for kind in layout)]
        positions = range(1 + len(layout))
        if isinstance(value, BindingMember):
            return [replace(value, member=name_part(value.member, index)) for index in positions]
        assert isinstance(value, InputField | RowColumn | Binding)
        return [replace(value, name=name_part(value.name, index)) for index in positions]

    def _list_derived_parts(self, value: Expression, layout: Layout, row: Slot) -> list[Expression]:
        tag, arguments = split_derived_value(value)
        parts_by_kind = defaultdict[str, list[Expression]](list)
        for position, (kind, argument) in enumerate(arguments):
            inner = self._layouts.get(("argument", tag, position), ())
            parts = self._list_parts(self.convert_expression(argument, row), inner, row)
            for part_kind, part in zip((kind, *inner), parts, strict=True):
                parts_by_kind[part_kind].append(part)
        remaining = {kind: iter(parts_by_kind[kind]) for kind in _FILLERS}
        return [Constant(tag), *(next(remaining[k], Constant(_FILLERS[k])) for k in layout)]
