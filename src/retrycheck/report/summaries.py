"""Summarizes the declarations of a model, from which a comparison finds renames and weakenings."""

import functools
from collections.abc import Collection, Iterator, Mapping

import msgspec
from msgspec.structs import asdict, replace

from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import InputField
from retrycheck.model.loader import LoadedModel
from retrycheck.model.steps import Call, Insert, Step, Update, iter_steps
from retrycheck.planner.planner import ServicePlan
from retrycheck.report.acceptances import list_accept_entries
from retrycheck.report.digests import compute_short_digest
from retrycheck.report.hazard_steps import HazardRole, list_hazard_digests
from retrycheck.report.marks import iter_marks
from retrycheck.report.opted_out_steps import list_opted_out_steps
from retrycheck.report.step_summaries import StepSummary, get_step_summary
from retrycheck.report.unreachable_steps import list_unreachable_steps, map_unreachable_indexes
from retrycheck.schema.facts import Fact
from retrycheck.schema.locations import Location
from retrycheck.schema.summaries import Declaration, OperationSummary, ServiceSummary
from retrycheck.schema.values import Value
from retrycheck.slices.facts import sort_facts


def build_service_summary(
    plan: ServicePlan, loaded: LoadedModel, roles: Collection[HazardRole] = ()
) -> ServiceSummary:
    profile, service = plan.profile, plan.profile.service
    tables = {f"{service.name}.{name}": table for name, table in service.tables.items()}
    digested = {
        **{f"request {name}": callee for name, callee in profile.callees.items()},
        **{f"table {name}": table for name, table in tables.items()},
    }
    declarations = {
        f"table {name}": describe_declaration(table, loaded.table_locations[name])
        for name, table in tables.items()
    }
    for name, sizes in loaded.compiled_services[service.name].index_sizes.items():
        declarations[f"table {service.name}.{name}"].members["unique_index_sizes"] = list(sizes)
    for name, callee in profile.callees.items():
        location = loaded.locations[name].operation
        declarations[f"request {name}"] = describe_declaration(callee.input, location)
    steps = {n: get_step_summary(o, profile.footprints[n]) for n, o in service.operations.items()}
    unreachable = map_unreachable_indexes(plan)
    return ServiceSummary(
        facts=sort_facts(Fact(path, value) for path, value in plan.context.facts.items()),
        digests={f"operation {n}": s.digest for n, s in steps.items()} | _compute_digests(digested),
        operations={
            n: _summarize_operation(plan, o, steps[n], unreachable[n], loaded)
            for n, o in service.operations.items()
        },
        declarations=declarations,
        hazard_steps={
            n: digests
            for n, o in service.operations.items()
            if (digests := list_hazard_digests(plan, o, roles))
        },
        owner=loaded.compiled_services[service.name].owner,
        tier=loaded.compiled_services[service.name].tier,
    )


def _summarize_operation(
    plan: ServicePlan,
    operation: Operation,
    steps: StepSummary,
    unreachable_indexes: list[int],
    loaded: LoadedModel,
) -> OperationSummary:
    profile, locations = plan.profile, loaded.locations[operation.name]
    bounds = replace(plan.context.model_bounds, **operation.bounds | plan.context.bounds_override)
    nullable_fields = profile.collect_nullable_fields(operation.name)
    types, tables = operation.input.fields, profile.service.tables
    columns = {c for c in steps.read_columns if _excludes_null(tables[c.table].columns.get(c.name))}
    peers = profile.list_peers(operation, plan.context.externals)
    return replace(
        steps.summary,
        uses=tuple(_iter_uses(plan, operation, peers)),
        marks=tuple(iter_marks(profile, operation, steps.marked_steps, loaded)),
        identity=operation.input.identity,
        peers=tuple(peer.name for peer in peers),
        location=locations.operation,
        acceptances=list_accept_entries(loaded, operation.name),
        opt_outs=operation.opt_outs,
        bounds=None if operation.requirements else bounds,
        item_count=max((len(item.elements) for item in operation.input.lists.values()), default=0),
        null_tested_fields=tuple(sorted(f for f in nullable_fields if _excludes_null(types[f]))),
        non_null_fields=tuple(
            sorted(profile.footprints[operation.name].read_fields - nullable_fields)
        ),
        null_tested_columns=tuple(sorted(columns & profile.null_tested_columns)),
        non_null_columns=tuple(sorted(columns - profile.null_tested_columns)),
        merging_key=_get_merging_key(operation, steps.summary),
        opted_out_steps=list_opted_out_steps(plan, operation, locations),
        further_hazards=tuple(
            sorted(
                hazard.kind
                for hazard in plan.context.hazards
                if hazard.operation == operation.name
                for _ in hazard.further_reasons
            )
        ),
        unreachable_steps=list_unreachable_steps(
            plan, operation.name, unreachable_indexes, locations
        ),
    )


def _get_merging_key(operation: Operation, summary: OperationSummary) -> tuple[str, ...] | None:
    requirement = operation.requirements.get("idempotency")
    if requirement is None or set(requirement.key) >= set(operation.input.identity):
        return None
    has_key = any(_can_merge_inputs(operation, step) for step in iter_steps(operation.steps))
    can_lose_work = has_key or summary.required_steps
    return requirement.key if can_lose_work and "recoverability" in operation.requirements else None


def _can_merge_inputs(operation: Operation, step: Step) -> bool:
    """Tell whether the key of `step` can make an input pass for the duplicate of another."""
    if isinstance(step, Insert | Update):
        is_test = step.where or (isinstance(step, Insert) and step.on_conflict != "update")
        return bool(is_test) and not {*map(InputField, operation.input.identity)} <= {*step.key}
    return isinstance(step, Call) and (step.calls_operation or bool(step.key))


def _excludes_null(field_type: FieldType | None) -> bool:
    return field_type is not None and not field_type.optional and None not in field_type.literals


def describe_declaration(value: Value, location: Location) -> Declaration:
    members, omitted = asdict(value), _get_defaults(type(value))
    return Declaration(
        {n: m for n, m in members.items() if m != {} and m != omitted.get(n, msgspec.NODEFAULT)},
        location,
    )


@functools.cache
def _get_defaults(value_class: type[Value]) -> dict[str, object]:
    names, defaults = value_class.__struct_fields__, value_class.__struct_defaults__
    return dict(zip(reversed(names), reversed(defaults), strict=False))


def _compute_digests(declarations: Mapping[str, object]) -> dict[str, str]:
    return {name: compute_short_digest(value) for name, value in declarations.items()}


def _iter_uses(
    plan: ServicePlan, operation: Operation, peers: tuple[Operation, ...]
) -> Iterator[str]:
    profile, footprint = plan.profile, plan.profile.footprints[operation.name]
    joined = tuple(name for r in operation.requirements.values() for name in r.joined or ())
    if joined:
        peers = profile.list_peers(operation, plan.context.externals, joined)
    for member in (operation, *peers):
        yield f"operation {member.name}"
    if operation.kind == "request":
        yield f"request {operation.name}"
    elif operation.topic is not None:
        yield from (f"topic {operation.topic}", f"publishers of {operation.topic}")
    yield from (f"table {profile.service.name}.{t}" for t in sorted(footprint.accessed_tables))
    yield from (f"external {name}" for name in sorted(footprint.externals))
    yield from (f"{'topic' if c.is_topic else 'operation'} {c.name}" for c in footprint.sends)
