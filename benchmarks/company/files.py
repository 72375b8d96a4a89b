"""Renders designs as the YAML files that their teams would keep."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import yaml

from benchmarks.company.bugs import get_facts_with_bug, render_steps_with_bug
from benchmarks.company.designs import (
    BLOCK_OPTIONS,
    Handler,
    RenderedAggregate,
    Service,
    Topic,
    declare_message_identifiers,
    get_default_requirements,
    iter_steps,
    list_used_tables,
)
from benchmarks.company.handlers import get_table_declarations
from benchmarks.company.patterns import render_pattern
from benchmarks.company.sagas.assembly import SagaPlan
from benchmarks.company.sagas.declarations import (
    render_platform_declarations,
    render_saga_declarations,
)
from benchmarks.company.sagas.roles import render_role
from benchmarks.company.sagas.specifications import PlatformRole, SagaRole
from benchmarks.company.vocabulary import EXTERNALS, EXTERNALS_WITHOUT_LATE_CALLS, PATTERN_EXTERNALS
from benchmarks.company.wide.aggregates import render_wide_aggregate

DEFAULT_FLOW_WIDTH = 80
MAX_LINE_WIDTH = 4096
ACTION_DESCRIPTIONS = {
    "create": "Creates the record of a {entity}, unless it exists.",
    "transition": "Moves a {entity} from {source} to {target}.",
    "adjust": "Adds to the {quantity} of a {entity}.",
    "reserve": "Takes from the {quantity} of a {entity}, if enough is left.",
    "amend": "Changes the {detail} of a {entity} that is still open.",
    "project": "Keeps the latest {detail} of each {entity}.",
    "relay": "Passes a {entity} on to the systems that act on it.",
    "notify": "Sends a notification about a {entity}, at most once.",
    "query": "Returns the current {detail} of a {entity}.",
}


def write_files(files: Mapping[str, bytes], output_directory: Path) -> None:
    for name, content in files.items():
        path = output_directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def render_shared_files(is_legacy: bool) -> dict[str, bytes]:
    document: dict[str, Any] = {"format": 1, "externals": EXTERNALS}
    if not is_legacy:
        externals = EXTERNALS | PATTERN_EXTERNALS
        facts = {
            name: {"dependent_answers": "excluded"}
            if external["idempotency"] == "read_only"
            else {"late_calls": "excluded" if name in EXTERNALS_WITHOUT_LATE_CALLS else "possible"}
            for name, external in externals.items()
        }
        document["externals"] = {name: _render_external(e) for name, e in externals.items()}
        document["runtime"] = {"externals": facts}
    return {"externals.yaml": _dump_yaml("Providers that any service may call.", document)}


def _render_external(external: dict[str, Any]) -> dict[str, Any]:
    return {
        **external,
        **({"failed_outcomes": ["declined"]} if "outcomes" in external else {}),
        **({"on_mismatch": "fail"} if external["idempotency"] == "by_key" else {}),
        # The generator gives each call step an effect of its own.
        **({} if external["idempotency"] == "read_only" else {"once_per": "step"}),
    }


def render_topic_files(topic: Topic) -> dict[str, bytes]:
    declaration = {
        "description": f"{topic.name.replace('_', ' ').capitalize()}.",
        "fields": declare_message_identifiers(topic.fields, topic.is_legacy),
        "identity": topic.identity,
    }
    document: dict[str, Any] = {"topics": {topic.name: declaration}}
    facts = {"ordering": topic.ordering, "publish_order": topic.publish_order}
    if declared_facts := {name: value for name, value in facts.items() if value}:
        document["runtime"] = {"topics": {topic.name: declared_facts}}
    comment = "Ask the platform team to review changes to this schema."
    return {f"topics/{topic.name}.yaml": _dump_yaml(comment, document)}


def render_saga_files(plan: SagaPlan) -> dict[str, bytes]:
    documents = {saga.name: render_saga_declarations(saga) for saga in plan.sagas}
    documents["platform"] = render_platform_declarations(plan.list_platform_roles())
    return {
        f"flows/{name}.yaml": _dump_yaml(f"What the services of {name} share.", document)
        for name, document in documents.items()
    }


def render_service_files(service: Service) -> dict[str, bytes]:
    operations = {handler.name: render_operation(service, handler) for handler in service.handlers}
    tables = {}
    for handler in service.handlers:
        declarations = get_table_declarations(handler)
        for table in list_used_tables(operations[handler.name]["steps"]):
            tables[table] = declarations[table]
    aggregates = [render_wide_aggregate(service.name, each) for each in service.wide_aggregates]
    aggregates += [render_pattern(service.name, each) for each in service.patterns]
    roles: list[SagaRole | PlatformRole] = [*service.saga_roles, *service.platform_roles]
    aggregates += [render_role(service.name, role) for role in roles]
    for aggregate in aggregates:
        tables |= aggregate.tables
        operations |= aggregate.operations
    declaration = {**({"tables": tables} if tables else {}), "operations": operations}
    directory = f"services/{service.team}/{service.name}"
    comment = f"Owned by the {service.team} team. {service.comment}".strip()
    document = {"services": {service.name: declaration}}
    files = {f"{directory}/service.yaml": _dump_yaml(comment, document, service.flow_width)}
    if service.has_runtime_file:
        comment = f"How {service.name} is deployed. Keep this in step with its manifests."
        runtime = {"runtime": _render_runtime(service, operations, aggregates)}
        files[f"{directory}/runtime.yaml"] = _dump_yaml(comment, runtime, service.flow_width)
    return files


def render_operation(service: Service, handler: Handler) -> dict[str, Any]:
    entity = handler.aggregate.entity
    description = ACTION_DESCRIPTIONS[handler.action].format(
        entity=entity.name,
        quantity=entity.quantity,
        detail=entity.detail,
        source=handler.transition[0],
        target=handler.transition[1],
    )
    fields = declare_message_identifiers(handler.fields, service.is_legacy)
    request = {"fields": fields, "identity": handler.identity}
    requirements = _render_requirements(service, handler)
    return {
        "description": description.replace(" a o", " an o").replace(" a i", " an i"),
        **({"subscribe": handler.topic} if handler.topic else {"request": request}),
        "steps": render_steps_with_bug(handler),
        **({"requires": requirements} if requirements else {}),
        **({"bounds": handler.bounds} if handler.bounds else {}),
    }


def _render_requirements(service: Service, handler: Handler) -> dict[str, Any]:
    """Return the requirements that differ from the defaults, with `false` for an opt-out."""
    defaults = {} if service.is_legacy else get_default_requirements(handler)
    requirements: dict[str, Any] = dict.fromkeys(defaults, False) | handler.requirements
    if "serialization" in requirements and (
        service.inbox_scope == "service" or not service.is_legacy
    ):
        # A shared inbox or target joins unrelated operations, so the default of `with` is too wide.
        requirements["serialization"] = {
            **requirements["serialization"],
            "with": [
                other.name
                for other in service.handlers
                if other.aggregate is handler.aggregate
                and other is not handler
                and other.action not in ("query", "relay", "notify")
            ],
        }
    return {name: value for name, value in requirements.items() if value != defaults.get(name)}


def _render_runtime(
    service: Service, operations: dict[str, Any], aggregates: list[RenderedAggregate]
) -> dict[str, Any]:
    has_outbox = any("outbox" in s for op in operations.values() for s in iter_steps(op["steps"]))
    sections: dict[str, dict[str, Any]] = {
        "operations": {f"{service.name}.{h.name}": get_facts_with_bug(h) for h in service.handlers},
        "pools": dict(service.pools),
    }
    for aggregate in aggregates:
        sections["operations"] |= aggregate.operation_facts
        sections["pools"] |= aggregate.pools
    if service.facts:
        sections["services"] = {service.name: service.facts}
    if has_outbox and service.outbox_ordering:
        sections["outboxes"] = {f"{service.name}.events": {"ordering": service.outbox_ordering}}
    return sections


def _dump_yaml(
    comment: str, document: dict[str, Any], flow_width: int = DEFAULT_FLOW_WIDTH
) -> bytes:
    text = yaml.serialize(
        _build_node(document, flow_width), Dumper=yaml.CSafeDumper, width=MAX_LINE_WIDTH
    )
    return f"# {comment}\n{text}".encode()


def _build_node(value: Any, flow_width: int) -> yaml.Node:
    """Use flow style for lists of scalars, and for short mappings that contain no steps."""
    if isinstance(value, dict):
        pairs = [(_build_node(k, 0), _build_node(v, flow_width)) for k, v in value.items()]
        is_flow = not any(o in value for o in BLOCK_OPTIONS) and len(str(value)) <= flow_width
        return yaml.MappingNode("tag:yaml.org,2002:map", pairs, flow_style=is_flow)
    if isinstance(value, list):
        items = [_build_node(item, flow_width) for item in value]
        is_flow = not any(isinstance(item, dict) for item in value)
        return yaml.SequenceNode("tag:yaml.org,2002:seq", items, flow_style=is_flow)
    text = str(value).lower() if isinstance(value, bool) else str(value)
    return yaml.ScalarNode(f"tag:yaml.org,2002:{type(value).__name__}", text)
