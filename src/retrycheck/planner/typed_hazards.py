"""Runs the lints again on the model in which each type of message is a topic of its own."""

import contextlib
from collections import defaultdict
from collections.abc import Generator, Iterable, Mapping
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

from msgspec.structs import replace

from retrycheck.lints.queries import iter_query_hazards
from retrycheck.model.declarations import Message, Model, Operation, Service
from retrycheck.model.intent import OperationCounts
from retrycheck.model.linking.indexes import find_replaced_keys
from retrycheck.model.rewriting import map_count_expressions
from retrycheck.model.steps import Let, iter_steps
from retrycheck.model.type_channels import (
    format_type_suffixes,
    get_message_type,
    narrow_fact,
    remove_type_suffixes,
    restore_edit,
    restore_fact_path,
    specialize_expression,
    split_operation,
    split_topics,
)
from retrycheck.planner.derivations import Derivation, select_readers, update_queries
from retrycheck.planner.forked_queries import iter_query_jobs, iter_query_results
from retrycheck.premises.contexts import find_changes
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import DerivedRelations
from retrycheck.schema.facts import Fact, FactPath, FactValue
from retrycheck.schema.values import compute_digest
from retrycheck.slices.values import Hazard, merge_hazards

_PROFILES = WeakValueDictionary[tuple[str, bytes], ServiceProfile]()


@dataclass(frozen=True, eq=False)
class TypedPlan:
    """`index` is that of the model written out. `hazards` is by service, with declared names."""

    index: ModelIndex
    derived: DerivedRelations
    derivations: dict[str, Derivation] = field(default_factory=dict)
    hazards: dict[str, tuple[Hazard, ...]] = field(default_factory=dict)


def find_changed_services(old: TypedPlan | None, new: TypedPlan | None) -> set[str]:
    """Return the services whose hazards differ."""
    before, after = (plan.hazards if plan else {} for plan in (old, new))
    names = find_replaced_keys(before, after)
    return {name for name in names if before.get(name, ()) != after.get(name, ())}


def build_typed_plan(
    source: ModelIndex, parent: TypedPlan | None
) -> Generator[None, None, TypedPlan | None]:
    """Yield after each operation. Return `None` if no topic has `messages`."""
    model = source.model
    if not (topics := split_topics(model.topics)):
        return None

    def get_profile(service: Service) -> ServiceProfile:
        if service is model.services[service.name]:
            return source.profiles[service.name]
        key = (service.name, service.digest)
        return _PROFILES.get(key) or _PROFILES.setdefault(key, ServiceProfile(service))

    written = _split_model(source, topics, parent)
    index = ModelIndex(written, get_profile, parent.index if parent else None, True)
    for _ in index.collision_steps:
        yield None
    changes = find_changes(parent.index.relations, index.relations) if parent else set()
    derived = DerivedRelations(index.relations, parent.derived if parent else None, changes)
    old = parent or TypedPlan(index, derived)
    plan = TypedPlan(index, derived, old.derivations.copy(), old.hazards.copy())
    for name in old.derivations.keys() - model.services.keys():
        del plan.derivations[name], plan.hazards[name]
    names = find_replaced_keys(old.index.profiles if parent else {}, index.profiles)
    names.update(select_readers(old.derivations, "query_reads", changes))
    profiles, jobs = index.relations.profiles, {}
    for name in sorted(names & profiles.keys()):
        known = old.derivations.get(name, Derivation())
        jobs[name] = list(iter_query_jobs(profiles[name], known.queries, changes))
    all_jobs = [job for group in jobs.values() for job in group]
    with contextlib.closing(iter_query_results(derived, all_jobs)) as results:
        for name, own_jobs in jobs.items():
            known = old.derivations.get(name, Derivation())
            updated = yield from update_queries(profiles[name], known, own_jobs, results)
            hazards = (_restore_names(each, model) for each in iter_query_hazards(updated.queries))
            plan.derivations[name], plan.hazards[name] = updated, merge_hazards(hazards)
    return plan


def _split_model(source: ModelIndex, topics: dict[str, Message], parent: TypedPlan | None) -> Model:
    """A service that `parent` has split under equal topics stays the same object."""
    model, services = source.model, {}
    typed = {remove_type_suffixes(name) for name in topics}
    for name, service in model.services.items():
        profile = source.profiles[name]
        used = sorted(typed.intersection((*profile.subscribers, *profile.published_topics)))
        digest = compute_digest((service.digest, [model.topics[each] for each in used]))
        known = parent.index.model.services.get(name) if parent and used else None
        if known is not None and known.digest == digest:
            services[name] = known
        else:
            services[name] = _split_service(service, model.topics, digest) if used else service
    facts = _split_facts(model.facts, services.values(), topics)
    open_topics = (n for n in topics if remove_type_suffixes(n) in model.intent.open_topics)
    intent = replace(
        model.intent, open_topics=tuple(sorted((*model.intent.open_topics, *open_topics)))
    )
    return replace(
        model, topics=model.topics | topics, services=services, facts=facts, intent=intent
    )


def _split_service(service: Service, topics: Mapping[str, Message], digest: bytes) -> Service:
    handlers = {
        name: split_operation(operation, topics) for name, operation in service.operations.items()
    }
    operations, counts = {}, {}
    for name, group in handlers.items():
        for handler in group:
            requirements = {
                key: replace(item, joined=tuple(o.name for n in item.joined for o in handlers[n]))
                if item.joined
                else item
                for key, item in handler.requirements.items()
            }
            operations[handler.name] = replace(handler, requirements=requirements)
            if name in service.counts:
                counts[handler.name] = _specialize_counts(handler, service.counts[name])
    acceptances = {o.name: items for n, items in service.acceptances.items() for o in handlers[n]}
    return replace(
        service,
        operations=dict(sorted(operations.items())),
        digest=digest,
        acceptances=acceptances,
        counts=counts,
    )


def _specialize_counts(handler: Operation, counts: OperationCounts) -> OperationCounts:
    if not get_message_type(handler):
        return counts
    removed = {step.index for step in iter_steps(handler.steps) if isinstance(step, Let)}
    counts = OperationCounts(
        tuple(count for count in counts.counts if count.index not in removed),
        tuple(key for key in counts.effect_keys if key.index not in removed),
    )
    return map_count_expressions(counts, lambda _, value: specialize_expression(handler, value))


def _split_facts(
    facts: Mapping[FactPath, FactValue], services: Iterable[Service], topics: Mapping[str, Message]
) -> dict[FactPath, FactValue]:
    subjects = defaultdict[tuple[str, str], dict[str, Message]](dict)
    for name, message in topics.items():
        subjects["topics", remove_type_suffixes(name)][name] = message
    for operation in (each for service in services for each in service.operations.values()):
        if get_message_type(operation):
            declared_name = remove_type_suffixes(operation.name)
            subjects["operations", declared_name][operation.name] = operation.input
    split = dict(facts)
    for (section, declared_name, attribute), value in facts.items():
        for name, message in subjects.get((section, declared_name), {}).items():
            split.pop(path := (section, name, attribute), None)
            if (narrowed := narrow_fact(value, message)) is not None:
                split[path] = narrowed
    return split


def _restore_names(hazard: Hazard, model: Model) -> Hazard:
    consumed = (restore_fact_path(fact.path) for fact in hazard.consumed_facts)
    return replace(
        hazard,
        operation=remove_type_suffixes(hazard.operation),
        target=remove_type_suffixes(hazard.target),
        reason=format_type_suffixes(hazard.reason),
        missing_facts=tuple(dict.fromkeys(map(restore_fact_path, hazard.missing_facts))),
        consumed_facts=tuple(Fact(path, model.facts[path]) for path in dict.fromkeys(consumed)),
        edits=tuple(map(restore_edit, hazard.edits)),
    )
