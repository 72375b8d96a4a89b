"""Turns a model into groups of checks, reusing those of earlier runs.

Nothing is invalidated. Every memo key holds all that its value was derived from, so an edit
produces new keys, and the cost of planning a run is proportional to what its edit changed.
"""

import contextlib
import itertools
from collections.abc import Callable, Collection, Generator, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, cast
from weakref import WeakValueDictionary

import msgspec
from msgspec.structs import replace

from retrycheck.analysis.footprints import compute_footprint
from retrycheck.lints.queries import (
    ServiceQueries,
    iter_query_hazards,
)
from retrycheck.model.declarations import Model, Service
from retrycheck.model.linking.indexes import find_replaced_keys
from retrycheck.model.lists import is_padding
from retrycheck.planner.derivations import (
    Derivation,
    LintedService,
    iter_query_jobs,
    select_readers,
    sum_query_seconds,
    update_queries,
)
from retrycheck.planner.forked_queries import (
    FormQueries,
    derive_shared_relations,
    iter_query_results,
    update_relations,
)
from retrycheck.planner.typed_hazards import (
    FORMS,
    FormState,
    FormUpdate,
)
from retrycheck.planner.unused_fields import PrunedModel, remove_unused_fields
from retrycheck.premises.checks import Check, Layers, SharedSlice
from retrycheck.premises.composed_checks import ComposedCheck
from retrycheck.premises.contexts import (
    ServiceContext,
    Subject,
    build_service_context,
    collect_hazards,
    find_changes,
)
from retrycheck.premises.groups import Group, Member
from retrycheck.premises.premises import (
    Premise,
    collect_invariant_premises,
    create_premise_goal,
    iter_lock_premises,
)
from retrycheck.premises.resolved_keys import (
    collect_resolution_premises,
    create_resolved_goal,
    get_resolved_profile,
)
from retrycheck.premises.slicing import (
    adapt_slice,
    build_slice,
    create_requirement_goal,
    is_slice_adapted,
)
from retrycheck.premises.static_premises import StaticPremises
from retrycheck.relations.index import ModelIndex, Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import DerivedRelations, create_view
from retrycheck.schema.goals import Goal
from retrycheck.schema.options import RunOptions, is_selected
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest
from retrycheck.slices.slices import Slice
from retrycheck.slices.values import Hazard, merge_hazards

# Plans of services that no kept run uses. A later push to the same pull request may use them.
_MAX_SPARE_PLAN_COUNT = 300
# Each pull request undoes the edit of the one before, so an earlier plan has its other contexts.
_RECENT_PLAN_COUNT = 4
# The bases before the last wide merges, which older pull requests would otherwise have to undo.
_EARLIER_BASE_COUNT = 3
_WIDE_MERGE_SECONDS = 1.0
_MAX_DRAFT_COUNT = 4
# The checks of a large run start in batches of this size, while its other services are planned.
EARLY_BATCH_SIZE = 256
# The checks of so many steps keep the workers busy while a first plan writes its forms.
_EARLY_STEP_COUNT = 5


class ServicePlan:
    """The checks of one service in one context. `obligations` is sorted by identifier.

    `known_members` holds those of other plans: an edit leaves most checks of its service as they
    are, and these keep their outcomes.
    """

    def __init__(
        self,
        profile: ServiceProfile,
        context: ServiceContext,
        options: RunOptions,
        key_salt: str,
        known_members: "WeakValueDictionary[Hashable, Member]",
    ) -> None:
        self.profile = profile
        self.context = context
        self.options = options
        self._layers = Layers(options.use_rules, options.use_reductions, options.use_solver)
        self._key_salt = key_salt
        self._known_members = known_members
        self._static = StaticPremises(profile.get_normal_profile(), context)
        self._slices: dict[Hashable, SharedSlice] = {}
        self._members: dict[Hashable, Member] = {}
        self._groups: dict[Premise, Group] = {}
        obligations = [
            self.get_member(create_requirement_goal(profile, context, operation, name))
            for operation in profile.service.operations.values()
            for name in operation.requirements
            if is_selected(f"{operation.name}/{name}", options.select)
        ]
        self.obligations = Group(sorted(obligations, key=lambda member: member.check.goal_id))

    def create_composed_check(self, slice_: Slice) -> Check:
        return ComposedCheck(slice_, self._layers, self._key_salt)

    def get_group(self, premise: Premise | None) -> Group | None:
        """Return the members of `premise` in this service, or for `None` its obligations."""
        if premise is None:
            return self.obligations
        group = self._groups.get(premise)
        if group is None and (names := self._list_member_operations(premise)):
            operations = self.profile.service.operations
            checked = (
                operations[name] for name in names if self._static.needs_check(premise, name)
            )
            goals = filter(None, (create_premise_goal(premise, operation) for operation in checked))
            adaptation = premise if is_slice_adapted(premise) else None
            if premise.kind == "resolves_keys":
                goal = create_resolved_goal(self.profile, self.context, premise)
                goals, adaptation = filter(None, [goal]), premise
            self._groups[premise] = group = Group(
                (self.get_member(goal, adaptation) for goal in goals),
                filter(None, (self._static.find_blocker(premise, name) for name in names)),
                (needed for name in names for needed in self._static.iter_premises(premise, name)),
                [
                    *(fact for name in names for fact in self._static.list_facts(premise, name)),
                    *self._static.list_assumptions(premise),
                ],
            )
        return group

    def _list_member_operations(self, premise: Premise) -> Sequence[str]:
        channel = premise.channel
        if premise.concerns_senders:
            field = premise.subject if premise.kind == "keeps_unique" else premise.field
            return [
                name
                for name in self.profile.senders.get(channel, ())
                if not all(
                    is_padding(field, send.values)
                    for send in self.profile.footprints[name].sends[channel]
                )
            ]
        if premise.concerns_subject:
            return [premise.subject] if premise.subject in self.profile.footprints else ()
        if channel.is_topic:
            return self.profile.subscribers.get(channel.name, ())
        return [channel.name] if channel.name in self.profile.callees else ()

    def get_member(self, goal: Goal, adaptation: Premise | None = None) -> Member:
        name = (msgspec.msgpack.encode(goal), adaptation)
        if name not in self._members:
            slice_key = (goal.operation, goal.joined, adaptation)
            if slice_key not in self._slices:
                is_resolved = adaptation is not None and adaptation.kind == "resolves_keys"
                profile = get_resolved_profile(self.profile) if is_resolved else self.profile
                slice_, footprints = build_slice(profile, self.context, goal), profile.footprints
                if adaptation is not None and not is_resolved:
                    slice_ = adapt_slice(slice_, adaptation)
                    members = (slice_.operation, *slice_.peers)
                    footprints = footprints | {o.name: compute_footprint(o) for o in members}
                self._slices[slice_key] = SharedSlice(slice_, footprints, self._key_salt)
            shared, premises = self._slices[slice_key], self._static.collect_goal_premises(goal)
            if adaptation is None:
                premises |= collect_resolution_premises(
                    self.profile, self.context, shared.slice, goal
                )
            approximations = tuple(
                approximation
                for approximation in self.context.approximations
                if approximation.operation == goal.operation
            )
            has_acceptances = goal.operation in self.profile.service.acceptances
            # The last two are all that a check reads of the service's other operations.
            key = (
                name[0],
                shared.digest,
                shared.facts_digest,
                self._layers,
                premises,
                approximations,
                has_acceptances,
                collect_invariant_premises(replace(shared.slice, goal=goal), shared.footprints),
                frozenset(iter_lock_premises(shared.slice.operation, shared.footprints)),
            )
            self._members[name] = self._known_members.get(key) or self._create_member(
                Check(shared, goal, self._layers, premises, approximations), has_acceptances
            )
            self._known_members[key] = self._members[name]
        return self._members[name]

    def _create_member(self, check: Check, has_acceptances: bool) -> Member:
        member = Member(check, has_acceptances)
        known = self._known_members.setdefault(check.task_key, member)
        if known.check.outcome is None:
            self._known_members[check.task_key] = member
        else:
            check.memo = known.check.memo
            check.outcome = check.create_outcome(known.check.outcome.cached_result)
        return member


@dataclass(frozen=True, eq=False)
class RunPlan:
    """The service plans of one run.

    `settling_ids` has the obligations that can settle a hazard, by the service of that hazard.
    The model of `index` is that of `pruned`.
    """

    index: ModelIndex
    options: RunOptions
    derived: DerivedRelations
    services: dict[str, ServicePlan] = field(default_factory=dict)
    derivations: dict[str, Derivation] = field(default_factory=dict)
    settling_ids: dict[str, set[str]] = field(default_factory=dict)
    forms: tuple[FormState, ...] = (FormState(),) * len(FORMS)
    pruned: PrunedModel | None = None

    def list_member_services(self, premise: Premise) -> Collection[str]:
        channel = premise.channel
        if premise.concerns_senders:
            return self.index.sending_services.get(channel, ())
        if premise.concerns_subject:
            return [get_service_name(premise.subject)]
        if channel.is_topic:
            return self.index.subscribing_services.get(channel.name, ())
        return [get_service_name(channel.name)]


class DraftPlan(NamedTuple):
    """`plan` has no hazards and no collisions. A look-up of a service builds its draft."""

    plan: RunPlan
    has_all_services: bool


class _Drafts(dict[str, ServicePlan]):
    def __init__(self, build_draft: Callable[[str], ServicePlan]) -> None:
        self._build_draft = build_draft

    def __missing__(self, name: str) -> ServicePlan:
        self[name] = draft = self._build_draft(name)
        return draft


_Step = RunPlan | DraftPlan | ServicePlan | list[ServicePlan] | None
PlanningSteps = Generator[_Step, None, None]
# The context of a service without its hazards, and the reads from which it was built.
_Draft = tuple[ServiceContext, set[Subject]]


class Planner:
    """Plans runs. `key_salt` enters every cache key and identifies the checker version."""

    def __init__(self, key_salt: str) -> None:
        self._key_salt = key_salt
        self._recent_plans: list[RunPlan] = []
        self.base_plan: RunPlan | None = None
        self._earlier_bases: list[RunPlan] = []
        self._unfinished_plan: RunPlan | None = None
        self._unfinished_index: ModelIndex | None = None
        self._active_plans: list[RunPlan] = []
        self._profiles: dict[tuple[str, bytes], ServiceProfile] = {}
        self._members = WeakValueDictionary[Hashable, Member]()
        self._service_plans: dict[Hashable, ServicePlan] = {}
        self._used_plan_count = 0

    @property
    def latest_plan(self) -> RunPlan | None:
        return self._recent_plans[0] if self._recent_plans else None

    def plan_run(self, model: Model, options: RunOptions) -> RunPlan:
        *_, plan = self.iter_planning_steps(model, options)
        assert isinstance(plan, RunPlan)
        return plan

    def iter_planning_steps(self, model: Model, options: RunOptions) -> PlanningSteps:
        """Yield after each operation and each service that needs work, and last yield the plan.

        A list holds drafts of the edited services, with the hazards that they had. No check depends
        on a hazard, so the workers can run theirs while the lints run here.
        Other runs may be planned between two steps. If the generator is closed early, a later run
        continues from the services that it has planned.
        """
        if len(self._service_plans) > self._used_plan_count + _MAX_SPARE_PLAN_COUNT:
            self._drop_spare_plans()
        parent = self._select_parent(model, options)
        pruned = remove_unused_fields(
            model, *(parent.pruned, parent.index.profiles) if parent else ()
        )
        model = pruned.model
        old_services = parent.index.model.services if parent else {}
        replaced = find_replaced_keys(old_services, model.services)
        for name in sorted(replaced & model.services.keys()):
            self._get_profile(model.services[name]).get_normal_profile()
            yield None
        index, early_drafts = self._take_index(model, parent), None
        if parent is None:
            # Its lints run in forks, while this process starts the checks and finds the collisions.
            early_drafts = self._iter_early_drafts(index, options)
            yield from self._advance_index(index, itertools.islice(early_drafts, _EARLY_STEP_COUNT))
            changes = set[Subject]()
            derived = DerivedRelations(_hide_collisions(index.relations), None, changes)
            parent = RunPlan(index, options, derived)
        else:
            yield from self._advance_index(index, index.collision_steps)
            changes = find_changes(parent.index.relations, index.relations)
            derived = DerivedRelations(index.relations, parent.derived, changes, defers_update=True)
            yield from update_relations(derived, changes)
        forms = list[FormUpdate]()
        for form, state in zip(FORMS, parent.forms, strict=True):
            forms.append(FormUpdate(form, index, derived, changes, state))
            yield from forms[-1].iter_update_steps()
            yield from self._advance_index(index, [None]) if early_drafts else [None]
        plan = RunPlan(
            index,
            options,
            derived,
            parent.services.copy(),
            parent.derivations.copy(),
            parent.settling_ids.copy(),
            tuple(FormState(form.written, form.plan) for form in forms),
            pruned,
        )
        # The contexts of `stale` are built again, and only the lints of the others in `names`.
        stale = model.services.keys() - (parent.services if parent.options == options else ())
        stale.update(select_readers(parent.derivations, "context_reads", changes))
        names = stale.union(select_readers(parent.derivations, "query_reads", changes))
        names.update(*(form.names for form in forms))
        lints = {
            name: [_begin_lints(index, parent, changes, name)]
            + [form.begin_service(name) for form in forms]
            for name in names
        }
        for name in names:
            plan.services.pop(name, None)
            plan.derivations.pop(name, None)
        for name in stale:
            plan.settling_ids.pop(name, None)
        ordered = _sort_services(index, names & index.profiles.keys())
        jobs = {name: list(iter_query_jobs(lints[name])) for name in ordered}
        all_derived = [derived, *(form.plan.derived if form.plan else derived for form in forms)]
        all_jobs = [job for group in jobs.values() for job in group]
        if early_drafts is not None:
            with contextlib.closing(derive_shared_relations(all_derived, all_jobs)) as shared_steps:
                yield from self._advance_index(index, shared_steps)
        query_steps = iter_query_results(all_derived, all_jobs)
        results: Iterator[FormQueries | None] = query_steps
        if early_drafts is not None:
            with contextlib.ExitStack() as stack:
                stack.callback(query_steps.close)
                first = list(itertools.takewhile(lambda found: found is not None, query_steps))
                results = itertools.chain(first, query_steps)
                steps = itertools.chain(early_drafts, index.collision_steps)
                yield from self._advance_index(index, steps)
                stack.pop_all()
            derived.relations = index.relations
        self._active_plans.append(plan)
        try:
            edited = replaced & stale & jobs.keys() & parent.services.keys()
            drafts = {
                name: _build_draft(plan, name)
                for name in (edited if len(edited) <= _MAX_DRAFT_COUNT else ())
            }
            yield [
                self._get_service_plan(plan, name, context, parent.services[name].context.hazards)
                for name, (context, _) in drafts.items()
            ]
            for name in ordered:
                updated, *others = yield from update_queries(lints[name], jobs[name], results)
                are_changed = [
                    f.finish_service(name, d) for f, d in zip(forms, others, strict=True)
                ]
                old = lints[name][0].derivation
                if (
                    name in stale
                    or any(are_changed)
                    or _have_other_hazards(old.queries, updated.queries)
                ):
                    draft = drafts.get(name) or _build_draft(plan, name)
                    self._plan_service(plan, name, draft, updated)
                else:
                    plan.services[name], plan.derivations[name] = parent.services[name], updated
                is_new = plan.services[name] is not parent.services.get(name)
                yield plan.services[name] if is_new else None
        except GeneratorExit:
            self._unfinished_plan = plan
            raise
        finally:
            self._active_plans.remove(plan)
            query_steps.close()
        self._recent_plans = [plan, *self._recent_plans][:_RECENT_PLAN_COUNT]
        self.base_plan = self.base_plan or plan
        if parent is self._unfinished_plan:
            self._unfinished_plan = None
        yield plan

    def _take_index(self, model: Model, parent: RunPlan | None) -> ModelIndex:
        index, self._unfinished_index = self._unfinished_index, None
        if index is None or index.model != model:
            previous = parent.index if parent else None
            index = ModelIndex(model, self._get_profile, previous, defers_collisions=True)
        return index

    def _advance_index(self, index: ModelIndex, steps: Iterable[_Step]) -> Iterator[_Step]:
        """Yield `steps`. If they are stopped, a later run continues the collisions of `index`."""
        try:
            # `yield from` would close the steps along with this generator.
            for step in steps:  # noqa: UP028
                yield step
        except GeneratorExit:
            self._unfinished_index = index
            raise

    def _iter_early_drafts(self, index: ModelIndex, options: RunOptions) -> Iterator[_Step]:
        """No task depends on a collision or a hazard, so a first plan starts its checks at once."""
        drafts = _Drafts(
            lambda name: self._get_service_plan(plan, name, _build_draft(plan, name)[0], ())
        )
        plan = RunPlan(index, options, DerivedRelations(index.relations, None, set()), drafts)
        for position, names in enumerate(batches := list(_iter_service_batches(index))):
            yield [drafts[name] for name in names]
            if position == 0:
                yield DraftPlan(plan, has_all_services=False)
        if batches:
            yield [drafts[name] for name in index.profiles if name not in drafts]
            yield DraftPlan(plan, has_all_services=True)

    def _plan_service(
        self, plan: RunPlan, name: str, draft: _Draft, derivation: Derivation
    ) -> None:
        context, reads = draft
        view, profile = create_view(plan.derived, reads), plan.index.profiles[name]
        hazards = collect_hazards(view, profile, derivation.queries)
        for form in filter(None, (state.plan for state in plan.forms)):
            hazards = merge_hazards((*hazards, *form.hazards.get(name, ())))
        plan.services[name] = self._get_service_plan(plan, name, context, hazards)
        plan.derivations[name] = derivation._replace(context_reads=reads)
        plan.settling_ids[name] = {each for hazard in hazards for each in hazard.obligations}
        if not plan.settling_ids[name]:
            del plan.settling_ids[name]

    def pin_base(self, plan: RunPlan) -> None:
        """Keep `plan` as a parent, so that a run need not undo another run's edit."""
        old = self.base_plan
        if old and sum_query_seconds(old.derivations, plan.derivations) >= _WIDE_MERGE_SECONDS:
            self._earlier_bases = [old, *self._earlier_bases][:_EARLIER_BASE_COUNT]
        self.base_plan = plan

    def _select_parent(self, model: Model, options: RunOptions) -> RunPlan | None:
        """Return the plan whose model is closest to `model`. Any choice gives the same result."""
        return min(
            self._list_kept_plans(),
            key=lambda plan: (plan.options != options, _count_changes(plan, model)),
            default=None,
        )

    def forget_earlier_runs(self) -> None:
        del self._recent_plans[1:], self._earlier_bases[:]
        self.base_plan, self._unfinished_plan = self.latest_plan, None
        self._unfinished_index = None
        self._drop_spare_plans()

    def _list_kept_plans(self) -> list[RunPlan]:
        plans = (self.base_plan, *self._recent_plans, *self._earlier_bases, self._unfinished_plan)
        return list(filter(None, plans))

    def _drop_spare_plans(self) -> None:
        used = {
            id(each)
            for plan in (*self._list_kept_plans(), *self._active_plans)
            for each in (*plan.services.values(), *plan.index.profiles.values())
        }
        self._profiles = {k: v for k, v in self._profiles.items() if id(v) in used}
        self._service_plans = {k: v for k, v in self._service_plans.items() if id(v) in used}
        self._used_plan_count = len(self._service_plans)

    def _get_profile(self, service: Service) -> ServiceProfile:
        if (key := (service.name, service.digest)) not in self._profiles:
            self._profiles[key] = ServiceProfile(service)
        return self._profiles[key]

    def _get_service_plan(
        self, plan: RunPlan, name: str, context: ServiceContext, hazards: tuple[Hazard, ...]
    ) -> ServicePlan:
        profile, options = plan.index.profiles[name], plan.options
        context = replace(context, hazards=hazards)
        key = (name, profile.service.digest, compute_digest(options), context.compute_key())
        if (found := self._service_plans.get(key)) is None:
            found = ServicePlan(profile, context, options, self._key_salt, self._members)
            self._service_plans[key] = found
        return found


def _hide_collisions(relations: Relations) -> Relations:
    """No lint reads them. One that did would fail, and not take them to be absent."""
    missing = cast(Any, None)
    return relations._replace(identity_collisions=missing, shared_keys=missing)


def _sort_services(index: ModelIndex, names: Iterable[str]) -> list[str]:
    """The checks of the longest operations take longest, so they start first."""
    return sorted(names, key=lambda name: (-_count_steps(index.relations.profiles[name]), name))


def _iter_service_batches(index: ModelIndex) -> Iterator[list[str]]:
    """Yield only batches with at least `EARLY_BATCH_SIZE` requirements."""
    names, count = list[str](), 0
    for name in _sort_services(index, index.model.services):
        names.append(name)
        count += sum(len(o.requirements) for o in index.model.services[name].operations.values())
        if count >= EARLY_BATCH_SIZE:
            yield names
            names, count = [], 0


def _count_steps(profile: ServiceProfile) -> int:
    """Return the number of steps of the longest operation, or of all pollers, which form a saga."""
    counts = {name: len(footprint.steps) for name, footprint in profile.footprints.items()}
    return max((*counts.values(), sum(map(counts.__getitem__, profile.pollers))))


def _begin_lints(
    index: ModelIndex, parent: RunPlan, changes: set[Subject], name: str
) -> LintedService:
    profile = index.relations.profiles.get(name)
    known = parent.derivations.get(name, Derivation())
    return LintedService(profile.footprints if profile else (), known, changes & known.query_reads)


def _have_other_hazards(old: ServiceQueries, new: ServiceQueries) -> bool:
    return list(iter_query_hazards(old)) != list(iter_query_hazards(new))


def _build_draft(plan: RunPlan, name: str) -> _Draft:
    reads = set[Subject]([("profiles", name)])
    view, profile = create_view(plan.derived, reads), plan.index.profiles[name]
    return build_service_context(
        view, profile, plan.options.operation_bounds, finds_hazards=False
    ), reads


def _count_changes(plan: RunPlan, new: Model) -> tuple[int, bool]:
    """Return the number of declarations that differ or lack a plan, and whether facts differ."""
    old = plan.pruned.declared if plan.pruned else plan.index.model
    count = len(old.services) - len(plan.services)
    # The loader creates an equal topic anew when it undoes an edit of it.
    for name in find_replaced_keys(old.topics, new.topics):
        count += old.topics.get(name) != new.topics.get(name)
    for name in find_replaced_keys(old.services, new.services):
        before, after = old.services.get(name), new.services.get(name)
        count += not (before and after and before.digest == after.digest)
    return count, old.facts is not new.facts
