"""Runs the lints again on forms of the model that show what the declared one hides from them."""

import contextlib
from collections.abc import Callable, Container, Generator
from dataclasses import dataclass, field
from typing import NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from retrycheck.lints.queries import iter_query_hazards
from retrycheck.model.declarations import Model, Service
from retrycheck.model.linking.indexes import find_replaced_keys
from retrycheck.model.type_channels import (
    format_type_suffixes,
    list_message_types,
    remove_type_suffixes,
    restore_edit,
    restore_fact_path,
)
from retrycheck.planner.derivations import Derivation, select_readers, update_queries
from retrycheck.planner.folded_statements import fold_statements, select_folded_services
from retrycheck.planner.forked_queries import iter_query_jobs, iter_query_results
from retrycheck.planner.forwarded_callees import (
    restore_caller_path,
    select_affected_services,
    write_callees_as_subscribers,
)
from retrycheck.planner.split_models import collect_shared_work, split_model
from retrycheck.premises.contexts import find_changes
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import DerivedRelations
from retrycheck.schema.facts import Fact, FactPath
from retrycheck.slices.values import Hazard, merge_hazards

_PROFILES = WeakValueDictionary[tuple[str, bytes], ServiceProfile]()


@dataclass(frozen=True, eq=False)
class TypedPlan:
    """`index` is that of the model written out. `hazards` is by service, with declared names."""

    index: ModelIndex
    derived: DerivedRelations
    derivations: dict[str, Derivation] = field(default_factory=dict)
    hazards: dict[str, tuple[Hazard, ...]] = field(default_factory=dict)


class Form(NamedTuple):
    """`write` gets the model that it returned for the parent, and returns `None` for no change."""

    write: Callable[[ModelIndex, Model | None], Model | None]
    select_linted_services: Callable[[ModelIndex, Model], set[str]]
    restore_path: Callable[[FactPath], FactPath]
    collect_shared_work: Callable[[Service, Service], Container[tuple[str, str]]] = lambda *_: ()


def _select_split_services(source: ModelIndex, written: Model) -> set[str]:
    """A selector only splits a receiver, which few lints of other services would notice."""
    model = source.model
    has_messages = any(map(list_message_types, model.topics.values()))
    return {n for n, s in written.services.items() if has_messages or s is not model.services[n]}


FORMS = (
    Form(split_model, _select_split_services, restore_fact_path, collect_shared_work),
    Form(write_callees_as_subscribers, select_affected_services, restore_caller_path),
    Form(fold_statements, select_folded_services, restore_fact_path),
)


def find_changed_services(old: TypedPlan | None, new: TypedPlan | None) -> set[str]:
    """Return the services whose hazards differ."""
    before, after = (plan.hazards if plan else {} for plan in (old, new))
    names = find_replaced_keys(before, after)
    return {name for name in names if before.get(name, ()) != after.get(name, ())}


def build_typed_plan(
    form: Form, source: ModelIndex, parent: TypedPlan | None
) -> Generator[None, None, TypedPlan | None]:
    """Yield after each operation. Return `None` if `form` is the model itself."""
    model = source.model
    if (written := form.write(source, parent.index.model if parent else None)) is None:
        return None

    def get_profile(service: Service) -> ServiceProfile:
        if service is model.services[service.name]:
            return source.profiles[service.name]
        key = (service.name, service.digest)
        return _PROFILES.get(key) or _PROFILES.setdefault(key, ServiceProfile(service))

    index = ModelIndex(written, get_profile, parent.index if parent else None, True)
    for _ in index.collision_steps:
        yield None
    changes = find_changes(parent.index.relations, index.relations) if parent else set()
    derived = DerivedRelations(index.relations, parent.derived if parent else None, changes)
    old = parent or TypedPlan(index, derived)
    plan = TypedPlan(index, derived, old.derivations.copy(), old.hazards.copy())
    linted = form.select_linted_services(source, written)
    for name in old.derivations.keys() - linted:
        del plan.derivations[name], plan.hazards[name]
    names = find_replaced_keys(old.index.profiles, index.profiles) | (
        linted - old.derivations.keys()
    )
    names.update(select_readers(old.derivations, "query_reads", changes))
    profiles, jobs = index.relations.profiles, {}
    for name in sorted(names & linted):
        known = old.derivations.get(name, Derivation())
        jobs[name] = list(iter_query_jobs(profiles[name], known.queries, changes))
    all_jobs = [job for group in jobs.values() for job in group]
    with contextlib.closing(iter_query_results(derived, all_jobs)) as results:
        for name, own_jobs in jobs.items():
            known = old.derivations.get(name, Derivation())
            updated = yield from update_queries(profiles[name], known, own_jobs, results)
            found = iter_query_hazards(updated.queries)
            hazards = (_restore_names(form, each, model) for each in found)
            # The copies of one step would conflict. The lints of the declared model cover it.
            shared = form.collect_shared_work(model.services[name], written.services[name])
            hazards = (each for each in hazards if (each.operation, each.target) not in shared)
            plan.derivations[name], plan.hazards[name] = updated, merge_hazards(hazards)
    return plan


def _restore_names(form: Form, hazard: Hazard, model: Model) -> Hazard:
    consumed = (form.restore_path(fact.path) for fact in hazard.consumed_facts)
    return replace(
        hazard,
        operation=remove_type_suffixes(hazard.operation),
        target=remove_type_suffixes(hazard.target),
        reason=format_type_suffixes(hazard.reason),
        missing_facts=tuple(dict.fromkeys(map(form.restore_path, hazard.missing_facts))),
        consumed_facts=tuple(Fact(path, model.facts[path]) for path in dict.fromkeys(consumed)),
        edits=tuple(map(restore_edit, hazard.edits)),
    )
