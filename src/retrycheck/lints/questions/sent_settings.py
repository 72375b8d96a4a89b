"""Asks about a call that sends an attribute of an entity, under a key that names only its message.

The external may apply each call for itself, or keep the latest value. The steps are the same.
"""

from collections.abc import Iterator
from itertools import combinations

from retrycheck.analysis.amounts import has_amount
from retrycheck.lints.delivery_order import check_delivery_order
from retrycheck.lints.overtaken_messages import check_early_inputs
from retrycheck.lints.published_copies import holds_stored_value
from retrycheck.lints.questions.sites import is_applied_call
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Call, TableStatement
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_sent_settings(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    operation, flow = profile.service.operations[name], profile.get_data_flow(name)
    if operation.topic is None or "ordering" in operation.requirements:
        return
    message = operation.input
    for call in (s for s in flow.steps if isinstance(s, Call) and is_applied_call(relations, s)):
        sent = flow.collect_fields(call.values.values())
        fields = sorted(sent.difference(message.identity, flow.collect_fields(call.key)))
        is_ordered = any(message.fields[field].kind in ("sequence", "unique") for field in sent)
        is_guarded = any(
            isinstance(step, TableStatement)
            and step.table in profile.footprints[name].written_tables
            and not flow.collect_fields(step.key).issuperset(message.identity)
            for step in flow.list_dependencies(call)
        )
        if len(fields) < 2 or is_ordered or is_guarded:
            continue
        names_entity = any(
            field in sent and not message.fields[field].is_message_identifier
            for field in message.identity
        )
        # Such a call is taken for a payment or a new entity, unless the value is a row's state.
        if (names_entity or has_amount(operation, profile.service.tables, flow, call)) and not any(
            holds_stored_value(relations, operation.topic, entity, field)
            for field in fields
            for entity in _iter_entities(fields, field)
        ):
            continue
        reason = (
            f"It sends {', '.join(fields)} to {call.target}, and two messages can arrive in either "
            "order. If that keeps only the latest values, an older one stays: declare it "
            "`overwrite`, and compare a version. If each call is an effect of its own, `accept` "
            "this finding."
        )
        hazard = Hazard(name, "orders_writes", call.target, reason)
        ordered = check_delivery_order(relations, operation, tuple(map(InputField, fields)), hazard)
        yield check_early_inputs(relations, name, ordered)


def _iter_entities(fields: list[str], value: str) -> Iterator[tuple[str, ...]]:
    """Yield the others of `fields` that can name the row of `value`: one, two or all."""
    others = [field for field in fields if field != value]
    for count in sorted({1, 2, len(others)}):
        yield from combinations(others, count)
