"""Renders a wide aggregate as declarations and runtime facts."""

import random
from typing import Any

from benchmarks.company.designs import (
    RenderedAggregate,
    declare_message_identifiers,
    list_used_tables,
)
from benchmarks.company.wide.fragments import WideFragmentGenerator
from benchmarks.company.wide.handlers import WideHandlerBuilder
from benchmarks.company.wide.peers import Operation, PeerBuilder
from benchmarks.company.wide.specifications import WideAggregate
from benchmarks.company.wide.tables import Schema

POOL_FACTS = {"concurrency": 16, "handoff": "overlapping"}


def render_wide_aggregate(service_name: str, aggregate: WideAggregate) -> RenderedAggregate:
    schema = Schema(aggregate, random.Random(aggregate.seed))
    operations = []
    for index, name in enumerate(aggregate.handler_names):
        fragments = WideFragmentGenerator(service_name, name, aggregate.input_fields, schema)
        changes = (aggregate.bug, aggregate.edit_numbers) if index == 0 else (None, [])
        steps = WideHandlerBuilder(fragments, *changes).build_steps()
        operations.append(Operation(name, aggregate.input_topic, aggregate.input_fields, steps))
    operations += PeerBuilder(service_name, schema).build_peers()
    pool = f"{service_name}_{aggregate.name}_workers"
    return RenderedAggregate(
        tables={t: schema.declarations[t] for o in operations for t in list_used_tables(o.steps)},
        operations={o.name: _render_operation(aggregate, o) for o in operations},
        operation_facts={f"{service_name}.{o.name}": _get_facts(o, pool) for o in operations},
        pools={pool: POOL_FACTS},
    )


def get_added_requirements(aggregate: WideAggregate) -> dict[str, Any]:
    """Return the requirements of the wide handlers beyond the defaults."""
    key = {"key": aggregate.entity.key}
    is_request = aggregate.input_topic is None
    requirements: dict[str, dict[str, Any]] = {
        "stored_result": {"result_replay": True},
        "recovery_points": {"result_replay": True} if is_request else {},
        "version_guard": {"ordering": key},
        "lock": {"serialization": key},
    }
    return requirements.get(aggregate.design, {})


def _render_operation(aggregate: WideAggregate, operation: Operation) -> dict[str, Any]:
    request = {
        "fields": declare_message_identifiers(operation.fields),
        "identity": next(iter(operation.fields)),
    }
    is_wide = operation.name in aggregate.handler_names
    requirements = get_added_requirements(aggregate) if is_wide else {}
    return {
        **({"subscribe": operation.topic} if operation.topic else {"request": request}),
        "steps": operation.steps,
        **({"requires": requirements} if requirements else {}),
    }


def _get_facts(operation: Operation, pool: str) -> dict[str, Any]:
    facts = {"delivery": "best_effort", "pool": pool, "routing": "round_robin"}
    if operation.topic:
        facts.update(delivery="at_least_once", after_failure="requeue", early_inputs="excluded")
    return facts
