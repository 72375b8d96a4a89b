"""Runs the lints again on forms of the model that show what the declared one hides from them.

A form is kept as its differences from the declared model. A query or a derived relation that reads
none of them is not computed again.
"""

from collections.abc import Callable, Collection, Container, Iterator, Set
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from retrycheck.lints.fan_out import is_untraced_resend
from retrycheck.lints.queries import iter_query_hazards
from retrycheck.model.declarations import Model, Service
from retrycheck.model.linking.indexes import find_replaced_keys
from retrycheck.model.type_channels import (
    format_type_suffixes,
    remove_type_suffixes,
    restore_edit,
    restore_fact_path,
)
from retrycheck.planner.derivations import Derivation, LintedService, select_readers
from retrycheck.planner.folded_statements import fold_statements
from retrycheck.planner.forked_queries import update_relations
from retrycheck.planner.forwarded_callees import restore_caller_path, write_callees_as_subscribers
from retrycheck.planner.forwarding_calls import restore_step_index
from retrycheck.planner.split_models import (
    collect_shared_work,
    select_split_operations,
    split_model,
)
from retrycheck.planner.written_models import WrittenModel
from retrycheck.premises.contexts import find_changes
from retrycheck.relations.index import ModelIndex, Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.projections import Subject
from retrycheck.relations.views import DerivedRelations, Original, iter_presence_changes
from retrycheck.schema.edits import Edit
from retrycheck.schema.facts import Fact, FactPath
from retrycheck.slices.values import Hazard, merge_hazards

_PROFILES = WeakValueDictionary[tuple[str, bytes], ServiceProfile]()


def _list_operations(_declared: ServiceProfile, written: ServiceProfile) -> Collection[str]:
    return written.footprints


class Form(NamedTuple):
    """`write` gets what it returned for the parent.

    `select_operations` gets the declared and the written profile of a linted service.
    """

    write: Callable[[ModelIndex, Any], WrittenModel]
    restore_path: Callable[[FactPath], FactPath]
    select_operations: Callable[[ServiceProfile, ServiceProfile], Collection[str]] = (
        _list_operations
    )
    collect_shared_work: Callable[[Service, Service], Container[tuple[str, str]]] = lambda *_: ()
    restore_step: Callable[[Edit], Edit | None] = lambda edit: edit


FORMS = (
    Form(split_model, restore_fact_path, select_split_operations, collect_shared_work),
    Form(write_callees_as_subscribers, restore_caller_path, restore_step=restore_step_index),
    Form(fold_statements, restore_fact_path),
    Form(
        partial(write_callees_as_subscribers, splits_jobs=True),
        restore_caller_path,
        restore_step=restore_step_index,
    ),
)


@dataclass(frozen=True, eq=False)
class TypedPlan:
    """`index` is that of the form, and `differences` has the subjects that differ in `source`.

    `hazards` is by service, with declared names.
    """

    source: ModelIndex
    index: ModelIndex
    differences: Set[Subject]
    derived: DerivedRelations
    derivations: dict[str, Derivation]
    hazards: dict[str, tuple[Hazard, ...]]


class FormState(NamedTuple):
    """`plan` is `None` if no service is linted in the form."""

    written: WrittenModel | None = None
    plan: TypedPlan | None = None


class FormUpdate:
    """Derives the `plan` of one form from `state`, since which `source` has `source_changes`.

    The plan is complete after `iter_update_steps`, once `names` are linted.
    """

    def __init__(
        self,
        form: Form,
        source: ModelIndex,
        source_derived: DerivedRelations,
        source_changes: set[Subject],
        state: FormState,
    ) -> None:
        self._form, self._source, parent = form, source, state.plan
        self._old_derivations = parent.derivations if parent else {}
        self._old_hazards = parent.hazards if parent else {}
        self._changes = set[Subject]()
        self.plan: TypedPlan | None = None
        self.written = written = form.write(source, state.written)
        self._linted = written.linted_services
        self.names = self._old_hazards.keys() ^ self._linted
        if not self._linted:
            return
        previous = parent.index if parent else source
        index = ModelIndex(written.model, self._get_profile, previous, has_collisions=False)
        differences: Set[Subject]
        if parent is None:
            differences = _find_differences(source.relations, index.relations)
        else:
            self._changes = find_changes(parent.index.relations, index.relations)
            differences = _update_differences(parent, source, index, self._changes | source_changes)
        original = Original(source_derived, differences)
        derived = DerivedRelations(
            index.relations,
            parent.derived if parent else None,
            self._changes,
            original,
            defers_update=True,
        )
        derivations, hazards = self._old_derivations.copy(), self._old_hazards.copy()
        self.plan = TypedPlan(source, index, differences, derived, derivations, hazards)
        self.names |= find_replaced_keys(previous.profiles, index.profiles) & self._linted

    def iter_update_steps(self) -> Iterator[None]:
        """Update the derived relations, and add the services that read a change to `names`."""
        if self.plan is not None:
            yield from update_relations(self.plan.derived, self._changes)
            self.names.update(select_readers(self.plan.derivations, "query_reads", self._changes))

    def _get_profile(self, service: Service) -> ServiceProfile:
        if service is self._source.model.services[service.name]:
            return self._source.profiles[service.name]
        key = (service.name, service.digest)
        return _PROFILES.get(key) or _PROFILES.setdefault(key, ServiceProfile(service))

    def begin_service(self, name: str) -> LintedService:
        """Remove the service `name` from `plan`, so that an unfinished one holds nothing stale."""
        if self.plan is not None:
            self.plan.derivations.pop(name, None)
            self.plan.hazards.pop(name, None)
        if self.plan is None or name not in self._linted:
            return LintedService((), Derivation(), set())
        known = self._old_derivations.get(name, Derivation())
        profiles = (each.relations.profiles[name] for each in (self._source, self.plan.index))
        operations = self._form.select_operations(*profiles)
        return LintedService(operations, known, self._changes & known.query_reads)

    def finish_service(self, name: str, derivation: Derivation) -> bool:
        """Add the service `name` to `plan`, and tell whether its hazards have changed."""
        hazards: tuple[Hazard, ...] = ()
        if self.plan is not None and name in self._linted:
            model, written = self._source.model, self.plan.index.profiles[name].service
            found = [
                _restore_names(self._form, each, model)
                for each in iter_query_hazards(derivation.queries)
            ]
            if found:
                # The copies of one step would conflict. The lints of the declared model cover it.
                shared = self._form.collect_shared_work(model.services[name], written)
                hazards = merge_hazards(
                    each
                    for each in found
                    if (each.operation, each.target) not in shared or is_untraced_resend(each)
                )
            self.plan.derivations[name], self.plan.hazards[name] = derivation, hazards
        return hazards != self._old_hazards.get(name, ())


def _find_differences(declared: Relations, written: Relations) -> set[Subject]:
    differences = find_changes(declared, written)
    return differences.union(iter_presence_changes(declared, written, differences))


def _update_differences(
    parent: TypedPlan, source: ModelIndex, index: ModelIndex, changes: set[Subject]
) -> Set[Subject]:
    """Compare only the entries that `changes`, those of either model since `parent`, name."""
    keys: dict[Any, set[Any]] = {name: set() for name in Relations._fields}
    for subject in changes:
        if len(subject) == 2 and subject[0] in keys:
            keys[subject[0]].add(subject[1])

    def select_entries(each: ModelIndex) -> Relations:
        pairs = ((own, getattr(each.relations, name)) for name, own in keys.items())
        return Relations._make({k: member[k] for k in own if k in member} for own, member in pairs)

    old = _find_differences(*map(select_entries, (parent.source, parent.index)))
    new = _find_differences(*map(select_entries, (source, index)))
    return parent.differences if old == new else (parent.differences - old) | new


def _restore_names(form: Form, hazard: Hazard, model: Model) -> Hazard:
    """No model can declare the facts of the topic of a job table, or those of its subscriber."""
    paths = (form.restore_path(fact.path) for fact in hazard.consumed_facts)
    consumed = filter(model.facts.__contains__, paths)
    missing = tuple(dict.fromkeys(map(form.restore_path, hazard.missing_facts)))
    is_declarable = all(name in model.topics for section, name, _ in missing if section == "topics")
    return replace(
        hazard,
        operation=remove_type_suffixes(hazard.operation),
        target=remove_type_suffixes(hazard.target),
        reason=format_type_suffixes(hazard.reason),
        missing_facts=missing if is_declarable else (),
        consumed_facts=tuple(Fact(path, model.facts[path]) for path in dict.fromkeys(consumed)),
        edits=tuple(map(restore_edit, filter(None, map(form.restore_step, hazard.edits)))),
    )
