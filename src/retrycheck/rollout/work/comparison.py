"""Pairs the steps of each edited operation with those of the base, and reports what is lost."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from typing import NamedTuple

from retrycheck.model.declarations import Model, Operation, Service
from retrycheck.model.expressions import Constant, iter_nodes
from retrycheck.model.steps import (
    Insert,
    Publish,
    Read,
    Update,
    Write,
    get_step_target,
    iter_steps,
)
from retrycheck.rollout.extensions import iter_observed_targets
from retrycheck.rollout.operations import find_operation, get_used_binding, get_work_target
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import Leaf, get_channel_of, get_code
from retrycheck.rollout.work.diagrams import ALWAYS, NEVER, Condition, DiagramLimitError, Diagrams
from retrycheck.rollout.work.guards import Guard, iter_lost_guards, list_guards
from retrycheck.rollout.work.profiles import Exclusion, OperationProfile, StepProfile
from retrycheck.rollout.work.terms import BOOLEANS, Source, Term
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar

# Each level excludes the anomalies of those before it.
_ISOLATION_LEVELS = ("mysql_repeatable_read", "snapshot", "serializable")
_PAIRING_KEYS: tuple[Callable[[StepProfile], object], ...] = (
    lambda profile: (profile.key, profile.values, profile.condition),
    lambda profile: (profile.key, profile.values),
    lambda profile: (profile.key, profile.condition, type(profile.step)),
    lambda profile: (profile.key, type(profile.step)),
    lambda profile: profile.values,
    lambda profile: profile.key,
    lambda profile: type(profile.step),
    # No write replaces a delete, nor the reverse.
    lambda profile: isinstance(profile.step, Insert | Update) or id(profile),
)


class WorkLoss(NamedTuple):
    """`step_index` is that of a step of `operation` in the edit, if the loss has one.

    The loss is part of a repair if the edit resolves a finding on one of `repair_targets`.
    """

    operation: str
    reason: str
    step_index: int | None = None
    repair_targets: tuple[str, ...] = ()
    target: str = ""


def iter_work_losses(releases: Releases) -> Iterator[WorkLoss]:
    successors, operations = releases.retired, releases.changed_operations
    gains = _Gains(releases)
    for name, (old, new) in operations.items():
        new = find_operation(releases.new, successors[name]) if name in successors else new
        if old is None or name in releases.extended_sends:
            continue
        if new and _describe_code(old) == _describe_code(new):
            continue
        subject = new.name if new else releases.base_names.get(name, name)
        try:
            yield from list(_WorkComparer(releases, gains, old, new, subject).iter_losses())
        except DiagramLimitError:
            reason = "its conditions are too many to compare, so the edit may remove a guard"
            yield WorkLoss(subject, reason)


def _describe_code(operation: Operation) -> object:
    return operation.poll, get_code(operation.steps)


class _Gains:
    """The changed operations that have more of something in the edit than in the base."""

    def __init__(self, releases: Releases) -> None:
        self._pairs = [(old, new) for old, new in releases.changed_operations.values() if new]

    @cached_property
    def by_step(self) -> dict[tuple[type, str], list[Operation]]:
        """By the type and the target of a step."""
        gains = defaultdict[tuple[type, str], list[Operation]](list)
        for old, new in self._pairs:
            for key in _count_steps(new) - _count_steps(old):
                gains[key].append(new)
        return gains

    @cached_property
    def by_column(self) -> dict[Source, set[str]]:
        """Their names, by an assigned column."""
        gains = defaultdict[Source, set[str]](set)
        for old, new in self._pairs:
            for column in _collect_written_columns(new) - _collect_written_columns(old):
                gains[column].add(new.name)
        return gains


def _count_steps(operation: Operation | None) -> Counter[tuple[type, str]]:
    steps = iter_steps(operation.steps) if operation else ()
    return Counter((type(step), get_step_target(step)) for step in steps)


class _Release:
    """The steps of `operation` that do work, or on which other steps of its service rest."""

    def __init__(self, operation: Operation, model: Model, diagrams: Diagrams[Term]) -> None:
        self.operation, self._model, self._diagrams = operation, model, diagrams
        self.profile = OperationProfile(operation, model, diagrams, is_exact=False)
        self.work = [p for p in self.profile.steps if get_work_target(p.step, operation, model)]

    @cached_property
    def exact_profile(self) -> OperationProfile:
        return OperationProfile(self.operation, self._model, self._diagrams, is_exact=True)

    def get_conditions(self, profiles: Iterable[StepProfile]) -> tuple[Condition, Condition]:
        """Return the written and the exact condition under which one of `profiles` runs."""
        indexes = {profile.step.index for profile in profiles}
        written, exact = (
            self._diagrams.disjoin(*(p.condition for p in each.steps if p.step.index in indexes))
            for each in (self.profile, self.exact_profile)
        )
        return written, exact

    def collect_excluded_presences(self, profiles: list[StepProfile]) -> set[Scalar]:
        """Return `True` if no write of `profiles` finds its row, and `False` if each needs it."""
        indexes = {profile.step.index for profile in profiles}
        presences = set[Scalar](BOOLEANS)
        for profile in (p for p in self.exact_profile.steps if p.step.index in indexes):
            if profile.condition != NEVER:
                presences &= self._collect_excluded_values(profile.condition, profile.row_name)
        return presences

    def _collect_excluded_values(self, condition: Condition, name: bytes) -> set[Scalar]:
        excluded = self._diagrams.map_excluded_indexes(condition, lambda term: term.name == name)
        return {term.domain[index] for term, indexes in excluded.items() for index in indexes}


class _WorkComparer:
    """`new` is `None` if the edit removes `old`. `subject` is the name that losses have."""

    def __init__(
        self, releases: Releases, gains: _Gains, old: Operation, new: Operation | None, subject: str
    ) -> None:
        self._releases, self._gains, self._subject = releases, gains, subject
        self._diagrams = Diagrams[Term]()
        self._old = _Release(old, releases.old, self._diagrams)
        self._new = _Release(new, releases.new, self._diagrams) if new else None
        self._old_service = releases.old.services[get_service_name(old.name)]
        self._service = releases.new.services.get(get_service_name(subject))
        observed = set(iter_observed_targets(self._old_service)) & self._old_service.tables.keys()
        self._old_steps = [
            profile
            for profile in self._old.profile.steps
            if profile.condition != NEVER
            and (profile in self._old.work or getattr(profile.step, "table", "") in observed)
        ]
        self._unpaired = list(self._new.profile.steps) if self._new else []
        self._partners: dict[StepProfile, StepProfile] = {}

    def iter_losses(self) -> Iterator[WorkLoss]:
        self._pair_steps()
        for old in self._old_steps:
            if old not in self._partners and old in self._old.work:
                yield from self._iter_unpaired_losses(old)
            elif old not in self._partners and self._is_read_record(old):
                reason = f"{_describe_step(old)} is deleted, although its table is still read"
                targets = self._subject, *(get_step_target(p.step) for p in self._old_steps)
                yield WorkLoss(self._subject, reason, None, targets)
        if self._new is None:
            return
        for new in dict.fromkeys(self._partners.values()):
            olds = [old for old, partner in self._partners.items() if partner is new]
            yield from self._iter_lost_protections(self._new, olds, new)
        yield from self._iter_lost_columns()
        if self._old.work:
            yield from self._iter_lost_failures(self._new)
        if self._old.operation.kind == "request":
            yield from self._iter_lost_statuses(self._new)

    def _is_read_record(self, old: StepProfile) -> bool:
        """Tell whether `old` is a write of rows that the edit reads, and has not moved."""
        if not (self._new and self._service and isinstance(old.step, Write)):
            return False
        is_read = old.step.table in iter_observed_targets(self._service)
        return is_read and self._find_moved_step(old) is None

    def _pair_steps(self) -> None:
        for is_same_target in (_has_same_target, self._is_replaced_target):
            for get_key in _PAIRING_KEYS:
                for old in (old for old in self._old_steps if old not in self._partners):
                    for new in self._unpaired:
                        if get_key(old) == get_key(new) and is_same_target(old, new):
                            self._partners[old] = new
                            self._unpaired.remove(new)
                            break
        for old in [old for old in self._old_steps if old not in self._partners]:
            pairs = self._partners.items()
            if (
                partner := next((new for o, new in pairs if self._is_merged(old, o, new)), None)
            ) or (old in self._old.work and (partner := self._find_new_route(old))):
                self._partners[old] = partner

    def _is_replaced_target(self, old: StepProfile, new: StepProfile) -> bool:
        names = get_step_target(old.step), get_step_target(new.step)
        has_columns = bool(new.columns or not old.columns)
        return _get_kind(old) == _get_kind(new) and has_columns and self._is_same_owner(*names)

    def _is_same_owner(self, old_name: str, name: str) -> bool:
        """A new declaration continues one that is gone. The rollout decides if that is safe."""
        return old_name == name or not (
            _declares(self._releases.new, self._service, old_name)
            or _declares(self._releases.old, self._old_service, name)
        )

    def _is_merged(self, old: StepProfile, other: StepProfile, new: StepProfile) -> bool:
        """Tell whether `new`, the partner of `other`, does the work of `old` too."""
        diagrams = self._diagrams
        if not (_has_same_target(old, new) and diagrams.implies(old.condition, new.condition)):
            return False
        if diagrams.conjoin(old.condition, other.condition) == NEVER:
            return (new.key, new.values) != (other.key, other.values) or _is_same_work(old, new)
        columns = old.columns - other.columns
        return old.key == new.key and bool(columns) and columns <= new.columns

    def _find_new_route(self, old: StepProfile) -> StepProfile | None:
        """Return a new step that leads to work on all targets to which `old` did."""
        candidates = [new for new in self._unpaired if not isinstance(new.step, Read)]
        targets = {leaf.target for leaf in self._collect_old_leaves(old)} if candidates else set()
        for new in candidates if targets else ():
            assert self._new is not None
            if targets <= {leaf.target for leaf in self._collect_leaves(new, self._new)}:
                return new
        return None

    def _collect_old_leaves(self, old: StepProfile) -> set[Leaf]:
        return self._releases.old_routes.collect_leaves(old.step, self._old.operation)

    def _collect_leaves(self, profile: StepProfile, release: _Release) -> set[Leaf]:
        return self._releases.new_routes.collect_leaves(profile.step, release.operation)

    def _iter_unpaired_losses(self, old: StepProfile) -> Iterator[WorkLoss]:
        target = get_step_target(old.step)
        if moved := self._find_moved_step(old):
            # The steps that send its input are on the path to it.
            paths = [(moved[0], [moved[1]])]
            if self._new and (sends := self._list_sends(self._new, moved[0].operation)):
                paths.append((self._new, sends))
            conditions = [c for release, steps in paths for c in release.get_conditions(steps)]
            for guard in self._list_lost_guards(old.condition, conditions):
                reason = (
                    f"{_describe_step(old)} moves to {moved[0].operation.name}, and no longer "
                    f"depends on {guard.describe_test()}"
                )
                yield WorkLoss(self._subject, reason, None, (target, guard.owner), target)
        else:
            is_kept = self._new and any(_has_same_target(old, new) for new in self._new.work)
            reason = f"{_describe_step(old)} is deleted"
            yield WorkLoss(self._subject, reason, None, (target,) if is_kept else (), target)

    def _find_moved_step(self, old: StepProfile) -> tuple[_Release, StepProfile] | None:
        """Return a step that another operation gains on the target of `old`."""
        for after in self._gains.by_step.get((type(old.step), get_step_target(old.step)), ()):
            if after.name != self._subject:
                release = _Release(after, self._releases.new, self._diagrams)
                steps = [
                    p for p in release.profile.steps if _has_same_target(old, p) and p.condition
                ]
                if steps:
                    return release, max(steps, key=lambda profile: _is_same_work(old, profile))
        return None

    def _list_sends(self, release: _Release, receiver: Operation) -> list[StepProfile]:
        routes = self._releases.new_routes
        return [
            profile
            for profile in release.profile.steps
            if any(
                receiver.name in (item.name, *routes.collect_downstream(item))
                for item in routes.list_step_receivers(profile.step, release.operation)
            )
        ]

    def _iter_lost_protections(
        self, release: _Release, olds: list[StepProfile], new: StepProfile
    ) -> Iterator[WorkLoss]:
        subject, target = _describe_step(new), get_step_target(olds[0].step)

        def create_loss(text: str, *owners: str) -> WorkLoss:
            targets = target, self._subject, *owners
            return WorkLoss(self._subject, f"{subject} {text}", new.step.index, targets, target)

        # A step can be split into one for each branch.
        copies = [new, *(other for other in self._unpaired if _is_same_work(new, other))]
        if not isinstance(new.step, Read):
            conditions = release.get_conditions(copies)
            had_effect = olds[0] in self._old.work and self._old.get_conditions(olds)[1] != NEVER
            if NEVER in conditions and had_effect:
                reason = f"{subject} never takes effect, or is always rolled back"
                yield WorkLoss(self._subject, reason, new.step.index, (), target)
            old_condition = self._diagrams.disjoin(*(old.condition for old in olds))
            for guard in self._list_lost_guards(old_condition, conditions):
                loss = create_loss(f"has lost its test of {guard.describe_test()}", guard.owner)
                yield loss._replace(repair_targets=()) if _is_business_guard(guard) else loss
            if had_effect:
                yield from map(create_loss, self._iter_changed_effects(release, olds, copies))
        if self._has_unchecked_key(olds[0], new):
            text = "gets another key, and the opt-out of idempotency hides that from the rollout"
            yield WorkLoss(self._subject, f"{subject} {text}", new.step.index, (), target)
        for old in olds:
            for exclusion in self._list_lost_exclusions(release, old, new):
                yield create_loss(f"is no longer under {_describe_exclusion(exclusion)}")
            is_update = isinstance(new.step, Update) and _has_same_target(old, new)
            if is_update and old.follows_insert and not new.follows_insert:
                yield create_loss("no longer follows the insert of its row")
            for other in self._list_separated_steps(old, new):
                text = f"no longer commits together with {_describe_step(other)}"
                yield create_loss(text, get_step_target(other.step))
            for other in self._iter_overtaken_work(old, new):
                text = f"now precedes {_describe_step(other)}, which its subscribers may rely on"
                yield create_loss(text, get_step_target(other.step))

    def _iter_overtaken_work(self, old: StepProfile, new: StepProfile) -> Iterator[StepProfile]:
        """Yield the writes and calls that preceded the publish `old`, and follow `new`."""
        if not (isinstance(new.step, Publish) and old in self._old.work):
            return
        for before, after in self._partners.items():
            if (
                before.step.index < old.step.index
                and after.step.index > new.step.index
                and not isinstance(after.step, Publish)
                and before in self._old.work
                and (
                    new.transaction_index is None
                    or new.transaction_index != after.transaction_index
                )
                and self._diagrams.conjoin(before.condition, old.condition) != NEVER
                and self._diagrams.conjoin(after.condition, new.condition) != NEVER
            ):
                yield after

    def _iter_changed_effects(
        self, release: _Release, olds: list[StepProfile], copies: list[StepProfile]
    ) -> Iterator[str]:
        """`copies` starts with the partner of `olds`, which do work."""
        diagrams, new = self._diagrams, copies[0]
        if new.row_name and all(old.row_name for old in olds):
            excluded = self._old.collect_excluded_presences(olds)
            if _is_only_writer(olds[0], self._old_service):
                excluded.discard(True)
            for is_present in excluded - release.collect_excluded_presences(copies):
                if release.get_conditions(copies)[1] != NEVER:
                    yield "now overwrites a row that exists" if is_present else "now creates rows"
        if new.is_deleted and not any(old.is_deleted for old in olds):
            yield "is always followed by the delete of its row"
        yield from self._iter_lost_operands(olds[0], copies)
        old_exits = [old.loop_exit for old in olds if old.loop_exit is not None]
        if old_exits and (new.loop_exit or 0) > max(old_exits):
            yield "is skipped for the elements after a new `return` in its loop"
        for literal in (literal for literal in new.literals if literal in olds[0].literals):
            old_case, case = (
                diagrams.disjoin(
                    *(diagrams.conjoin(p.condition, p.literals.get(literal, NEVER)) for p in each)
                )
                for each in (olds, [new])
            )
            is_chosen = olds[0].literals[literal] != ALWAYS and case != NEVER
            for guard in self._list_lost_guards(old_case, [case]) if is_chosen else ():
                if guard.variable.kind == "outcome":
                    yield f"has lost the test of {guard.describe_test()} that chose {literal[0]}"

    def _iter_lost_operands(self, old: StepProfile, copies: list[StepProfile]) -> Iterator[str]:
        """Another operand, or a test that chooses the value, can replace one that is gone."""
        for name, old_sources in old.sources.items() if _has_same_target(old, copies[0]) else ():
            kept = [copy.sources[name] for copy in copies if name in copy.sources]
            if kept and (sources := frozenset[Source]().union(*kept)) < old_sources:
                tests = (t for p in copies for t in self._diagrams.list_variables(p.condition))
                old_tests = self._diagrams.list_variables(old.condition)
                lost = old_sources.difference(
                    sources, *(test.sources for test in tests if test not in old_tests)
                )
                for source in sorted(s for s in lost if not s.member.endswith(")"))[:1]:
                    operand = f"{source.owner or 'input'}.{source.member or 'outcome'}"
                    yield f"no longer computes {name} from {operand}"

    def _has_unchecked_key(self, old: StepProfile, new: StepProfile) -> bool:
        external = self._releases.new.externals.get(get_step_target(new.step))
        return (
            "idempotency" in self._old.operation.opt_outs
            and self._releases.is_checked(self._subject)
            and not (isinstance(old.step, Read) or (external and external.idempotency != "by_key"))
            and old.has_stable_key
            and old.key != new.key
        )

    def _list_lost_guards(
        self, old: Condition, conditions: Iterable[Condition], keeps_exclusions: bool = True
    ) -> list[Guard]:
        """A step of the edit runs only if each of `conditions` holds."""
        diagrams, conditions = self._diagrams, list(conditions)
        if any(diagrams.implies(condition, old) for condition in conditions):
            return []
        guards = [guard for condition in conditions for guard in list_guards(diagrams, condition)]
        old_guards = [
            guard if keeps_exclusions else guard._replace(excluded=frozenset())
            for guard in list_guards(diagrams, old)
        ]
        pairs = self._partners.items()
        renamed = {(get_step_target(a.step), get_step_target(b.step)) for a, b in pairs}

        def is_same_owner(old_name: str, name: str) -> bool:
            return (old_name, name) in renamed or self._is_same_owner(old_name, name)

        return list(iter_lost_guards(old_guards, guards, is_same_owner, self._is_set_by_model))

    def _is_set_by_model(self, source: Source) -> bool:
        """Such a value may never meet an inverted test, whereas one from outside can be any."""
        if source.owner:
            is_result = find_operation(self._releases.old, source.owner) is not None
            return is_result or source in self._assigned_columns
        channel = get_channel_of(self._old.operation)
        is_field = source.member in self._old.operation.input.fields
        return bool(is_field and channel and self._releases.old_routes.list_sends(channel))

    @cached_property
    def _assigned_columns(self) -> set[Source]:
        return _collect_assigned_columns(self._old_service)

    def _list_lost_exclusions(
        self, release: _Release, old: StepProfile, new: StepProfile
    ) -> list[Exclusion]:
        """One that is new replaces one that is gone. A write locks its row without a read."""
        steps = [profile.step for profile in release.profile.steps]
        read_tables = {step.table for step in steps if isinstance(step, Read)}
        written_tables = {step.table for step in steps if isinstance(step, Write)}
        locked_tables = {item.name for item in new.exclusions if item.kind == "for_update"}
        lost = [
            item
            for item in sorted(old.exclusions - new.exclusions)
            if not (item.kind == "for_update" and item.name in written_tables - read_tables)
            and not (item.kind == "where" and item.name in locked_tables)
        ]
        old_rank = max(map(_rank_isolation, old.exclusions), default=0)
        gained = [
            item
            for item in new.exclusions - old.exclusions
            if item.kind != "isolation" or _rank_isolation(item) > old_rank
        ]
        return lost[len(gained) :]

    def _list_separated_steps(self, old: StepProfile, new: StepProfile) -> list[StepProfile]:
        """Return the earlier steps of the transaction of `old` that `new` does not commit with."""
        return [
            partner
            for other, partner in self._partners.items()
            if other.transaction_index == old.transaction_index is not None
            and other.step.index < old.step.index
            and partner is not new
            and (
                new.transaction_index is None or partner.transaction_index != new.transaction_index
            )
            and self._diagrams.conjoin(old.condition, other.condition) != NEVER
        ][:1]

    def _iter_lost_columns(self) -> Iterator[WorkLoss]:
        """Yield each column that stays declared, and that a write no longer sets."""
        tables = self._service.tables if self._service else {}
        for old, new in self._partners.items():
            if not (old in self._old.work and isinstance(old.step, Insert | Update)):
                continue
            table = tables.get(old.step.table) if _has_same_target(old, new) else None
            kept = [new, *(p for p in self._unpaired if _has_same_target(old, p))]
            lost = old.columns.difference(*(p.columns for p in kept))
            lost |= old.updated_columns.difference(*(p.updated_columns for p in kept))
            for name in sorted(lost) if table else ():
                writers = self._gains.by_column.get(Source(old.step.table, name), set())
                if table and name in table.columns and writers <= {self._subject}:
                    reason = f"{_describe_step(new)} no longer sets {name}"
                    yield WorkLoss(
                        self._subject, reason, new.step.index, (old.step.table,), old.step.table
                    )

    def _iter_lost_failures(self, release: _Release) -> Iterator[WorkLoss]:
        """A `fail` guards the acknowledgement, without which the input is retried."""
        profiles = self._old.profile, release.profile, release.exact_profile
        old, *conditions = (self._diagrams.negate(profile.failure) for profile in profiles)
        targets = tuple(get_step_target(profile.step) for profile in self._old.work)
        for guard in self._list_lost_guards(old, conditions, keeps_exclusions=False)[-1:]:
            reason = (
                f"a `fail` that depends on {guard.describe_test()} is gone, so an input that was "
                "retried now ends"
            )
            yield WorkLoss(self._subject, reason, None, (self._subject, guard.owner, *targets))

    def _iter_lost_statuses(self, release: _Release) -> Iterator[WorkLoss]:
        """Yield each status that is gone with its test, so that callers get another one."""
        negate, profile = self._diagrams.negate, release.exact_profile
        conditions = [
            *(step.condition for step in profile.steps if step.condition != NEVER),
            *(
                negate(each)
                for each in (profile.failure, *profile.statuses.values())
                if each != ALWAYS
            ),
        ]
        targets = tuple(get_step_target(step.step) for step in self._old.work)
        for status, condition in self._old.profile.statuses.items():
            if status == "ok" or status in profile.statuses:
                continue
            for guard in self._list_lost_guards(negate(condition), conditions, False)[-1:]:
                reason = f"it no longer tests {guard.describe_test()}, and never returns `{status}`"
                yield WorkLoss(self._subject, reason, None, (self._subject, guard.owner, *targets))


def _declares(model: Model, service: Service | None, name: str) -> bool:
    is_table = service is not None and name in service.tables
    is_shared = name in model.topics or name in model.externals
    return is_table or is_shared or find_operation(model, name) is not None


def _has_same_target(old: StepProfile, new: StepProfile) -> bool:
    is_same_name = get_step_target(old.step) == get_step_target(new.step)
    return is_same_name and _get_kind(old) == _get_kind(new)


def _get_kind(profile: StepProfile) -> object:
    return Write if isinstance(profile.step, Write) else type(profile.step)


def _is_same_work(first: StepProfile, second: StepProfile) -> bool:
    return _has_same_target(first, second) and (first.key, first.values) == (
        second.key,
        second.values,
    )


def _is_only_writer(profile: StepProfile, service: Service) -> bool:
    """Tell whether each row of the table of `profile` has only what that step has stored."""
    name = get_step_target(profile.step)
    steps = (step for item in service.operations.values() for step in iter_steps(item.steps))
    write_count = sum(isinstance(step, Write) and step.table == name for step in steps)
    return write_count == 1 and service.tables[name].initial == "absent"


def _is_business_guard(guard: Guard) -> bool:
    """No repair of a finding needs to remove such a test."""
    return guard.variable.kind == "value" and bool(guard.variable.rows)


def _collect_written_columns(operation: Operation | None) -> set[Source]:
    steps = iter_steps(operation.steps) if operation else ()
    writes = (step for step in steps if isinstance(step, Insert | Update))
    return {Source(write.table, name) for write in writes for name in write.assignments or ()}


def _collect_assigned_columns(service: Service) -> set[Source]:
    """Return the columns that steps set, or in which an insert stores a literal or a result."""
    steps = (step for item in service.operations.values() for step in iter_steps(item.steps))
    results = {
        Source(insert.table, name)
        for insert in steps
        if isinstance(insert, Insert)
        for name, value in insert.values.items()
        if isinstance(value, Constant) or any(map(get_used_binding, iter_nodes([value])))
    }
    return results.union(*map(_collect_written_columns, service.operations.values()))


def _rank_isolation(exclusion: Exclusion) -> int:
    return _ISOLATION_LEVELS.index(exclusion.name) + 1 if exclusion.kind == "isolation" else 0


def _describe_exclusion(exclusion: Exclusion) -> str:
    if exclusion.kind == "for_update":
        return f"the row lock of {exclusion.name}"
    if exclusion.kind == "where":
        return "its own `where`"
    return f"`{exclusion.kind}: {exclusion.name}`"


def _describe_step(profile: StepProfile) -> str:
    return f"`{type(profile.step).__name__.lower()}: {get_step_target(profile.step)}`"
