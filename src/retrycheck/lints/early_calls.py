"""Calls of an external that can overtake the call which creates their subject."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import islice, product, starmap
from typing import Any, NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.footprints import Channel, Footprint
from retrycheck.analysis.key_patterns import can_hold_one_value
from retrycheck.analysis.reachability import collect_reached_steps, collect_statuses
from retrycheck.lints.delivery_order import check_delivery_order
from retrycheck.lints.overtaken_messages import check_early_inputs
from retrycheck.lints.repeated_work import have_different_literals
from retrycheck.model.declarations import FieldType
from retrycheck.model.expressions import BindingMember, Constant, InputField
from retrycheck.model.steps import Call, Fail, Insert, Return, Step, Write, get_expressions
from retrycheck.relations.early_requests import find_excluding_facts
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.edits import exclude_early_inputs
from retrycheck.slices.facts import sort_facts
from retrycheck.slices.values import Hazard


class _Subject(NamedTuple):
    """The types of the fields in the key of a call, those with its `values`, and its literals."""

    key_types: frozenset[FieldType]
    types: frozenset[FieldType]
    literal_names: frozenset[str]


class _CallForm(NamedTuple):
    """The words and the names of the values of a call, and the outcomes after which it can fail."""

    literals: frozenset[str]
    names: frozenset[str]
    awaited_outcomes: frozenset[str]


class _Caller(NamedTuple):
    """The operation `name` receives on `channel`, and has these calls of one external."""

    name: str
    channel: Channel
    forms: frozenset[_CallForm]


class _ExternalCall(NamedTuple):
    profile: ServiceProfile
    name: str
    step: Call

    @property
    def flow(self) -> DataFlow:
        return self.profile.get_data_flow(self.name)

    @property
    def footprint(self) -> Footprint:
        return self.profile.footprints[self.name]

    def list_subject_types(self, has_values: bool) -> list[FieldType]:
        """Return the types of the fields in the key, and with `has_values` also in `values`."""
        values = self.step.values.values() if has_values else ()
        types = self.profile.service.operations[self.name].input.fields
        return [types[name] for name in self.flow.collect_fields([*self.step.key, *values])]

    def describe_subject(self) -> _Subject:
        names = (name for name, value in self.step.values.items() if isinstance(value, Constant))
        key_types, types = (frozenset(self.list_subject_types(item)) for item in (False, True))
        return _Subject(key_types, types, frozenset(names))

    def can_share_subject(self, other: "_ExternalCall", has_values: bool) -> bool:
        pairs = product(self.list_subject_types(has_values), other.list_subject_types(has_values))
        return any(starmap(can_hold_one_value, pairs))

    def collect_literals(self) -> set[str]:
        parts = map(self.flow.resolve_binding, (*self.step.key, *self.step.values.values()))
        return {p.value for p in parts if isinstance(p, Constant) and isinstance(p.value, str)}

    def follow_outcome(self, outcome: str) -> set[int]:
        member = BindingMember(self.step.binding or "", "outcome")
        return collect_reached_steps(self.flow, {member: outcome}, self.step)

    def list_reactions(self, outcome: str) -> list[Step]:
        """Return what fails, abandons, writes or works after `outcome`, depending on the call."""
        reached = self.follow_outcome(outcome)
        return [
            step
            for step in self.flow.steps
            if step.index in reached and not _is_log_write(self.profile, self.name, step)
            if isinstance(step, Fail | Write)
            or is_marked_as_work(step)
            or (isinstance(step, Return) and step.abandoned)
            if self.flow.depends_on(step, self.step)
        ]


def iter_early_calls(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find an input that is settled although the provider does not know its subject."""
    if profile.service.operations[name].poll:
        return
    for call in _iter_calls(relations, profile, name):
        for outcome in () if call.step.bookkeeping else _list_ignored_outcomes(relations, call):
            for creator in _select_creators(relations, call, outcome):
                target, other = call.step.target, creator.name
                reason = (
                    f"It can call {target} before the call of {other}, and then settles its "
                    f"input on {outcome}. List that in `transient_outcomes` and `fail` on it, or "
                    f"store a tombstone that {other} tests."
                )
                edit = exclude_early_inputs(name, "its input cannot come first")
                hazard = Hazard(name, "asks_in_order", target, reason).advise_edit(edit)
                yield from _check_order(relations, call, creator, hazard)


def _iter_calls(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[_ExternalCall]:
    for step in profile.footprints[name].steps if profile.footprints[name].externals else ():
        is_external = isinstance(step, Call) and not step.calls_operation
        if isinstance(step, Call) and is_external:
            is_query = relations.externals[step.target].idempotency == "read_only"
            yield from [] if is_query else [_ExternalCall(profile, name, step)]


def _check_order(
    relations: Relations, call: _ExternalCall, creator: _ExternalCall, hazard: Hazard
) -> Iterator[Hazard]:
    """A request can be early only if a subscriber or a compensation leads to it."""
    if call.footprint.is_request and ("operations", call.name, "early_inputs") not in (
        relations.facts
    ):
        facts = find_excluding_facts(relations, call.name)
        if facts:
            yield replace(hazard, reason="", consumed_facts=sort_facts(facts))
        if facts is not None:
            return
    if creator.name == call.name and not call.footprint.is_request:
        key = tuple(map(InputField, sorted(call.flow.collect_fields(call.step.key))))
        operation = call.profile.service.operations[call.name]
        hazard = check_delivery_order(relations, operation, key, hazard)
    yield check_early_inputs(relations, call.name, hazard)


def _list_ignored_outcomes(relations: Relations, call: _ExternalCall) -> list[str]:
    """Return the failed outcomes to which `call` reacts at most by `abandoned`.

    Any of them can mean an unknown subject, whose later creation then stays in effect. Without
    `failed_outcomes`, each but the first can. A request also handles one by a status of its own.
    """
    external = relations.externals[call.step.target]
    others = (outcome for outcome in external.outcomes[1:] if outcome != "ok")
    failed = external.failed_outcomes or tuple(others)

    def is_reported(outcome: str) -> bool:
        applied = (call.follow_outcome(each) for each in external.outcomes if each not in failed)
        usual = collect_statuses(call.flow, set[int]().union(*applied))
        return usual.isdisjoint(collect_statuses(call.flow, call.follow_outcome(outcome)))

    return [
        outcome
        for outcome in failed
        if not (call.footprint.is_request and is_reported(outcome))
        if all(isinstance(step, Return) for step in call.list_reactions(outcome))
    ]


def _is_log_write(profile: ServiceProfile, name: str, step: Step) -> bool:
    """Tell whether `step` is an insert or a `bookkeeping` write, that decides no other work."""
    return (
        isinstance(step, Write)
        and not step.compensates
        and (step.bookkeeping or isinstance(step, Insert))
        and not any(
            any(map(is_marked_as_work, footprint.steps))
            for other, footprint in profile.footprints.items()
            if other != name and step.table in footprint.accessed_tables
        )
    )


def _select_creators(
    relations: Relations, call: _ExternalCall, outcome: str
) -> list[_ExternalCall]:
    """The first creator in another operation stands for all: `_check_order` treats them alike."""
    own = _iter_calls(relations, call.profile, call.name)
    others = (
        creator for creator in _iter_creators(relations, call, outcome) if creator.name != call.name
    )
    return [
        *islice(others, 1),
        *(
            external_call
            for external_call in own
            if _can_create_subject(call, external_call, outcome)
        ),
    ]


def _iter_creators(
    relations: Relations, call: _ExternalCall, outcome: str
) -> Iterator[_ExternalCall]:
    """Yield the calls that can create the subject of `call`, and share no tombstone with it."""
    for name, footprint in call.profile.footprints.items():
        if footprint.externals and not _share_state(call.profile, call.name, name):
            others = _iter_calls(relations, call.profile, name)
            yield from (other for other in others if _can_create_subject(call, other, outcome))
    own, callers = call.describe_subject(), _group_callers(relations, call.step.target)
    own_channels = {call.footprint.input_channel, *call.footprint.sends}
    own_form = frozenset(call.collect_literals()), frozenset(call.step.values)

    def may_create(caller: _Caller) -> bool:
        """`_can_create_subject` needs this. A query that skips a caller outlasts its edits."""
        return caller.channel not in own_channels and any(
            form[:2] != own_form and outcome not in form.awaited_outcomes for form in caller.forms
        )

    for subject in callers["subjects"]:
        has_values = not call.step.key or not own.literal_names.isdisjoint(subject.literal_names)
        types = (item.types if has_values else item.key_types for item in (own, subject))
        can_share = any(starmap(can_hold_one_value, product(*types)))
        names = (c.name for c in (callers[subject] if can_share else ()) if may_create(c))
        for name in names:
            profile = relations.profiles[get_service_name(name)]
            if profile is not call.profile:
                others = _iter_calls(relations, profile, name)
                yield from (other for other in others if _can_create_subject(call, other, outcome))


@derive_relation()
def _map_subjects(
    relations: Relations, service: str
) -> Mapping[str, list[tuple[_Subject, _Caller]]]:
    """Return, by external, the subject and the operation of each call of `service`."""
    profile, subjects = relations.profiles[service], defaultdict[str, list[Any]](list)
    for name, footprint in profile.footprints.items():
        calls = list(_iter_calls(relations, profile, name))
        forms = defaultdict[str, set[_CallForm]](set)
        for call in (each for each in calls if not each.step.compensates):
            forms[call.step.target].add(_describe_call(relations, call))
        callers = {
            target: _Caller(name, footprint.input_channel, frozenset(each))
            for target, each in forms.items()
        }
        for call in (each for each in calls if each.step.target in callers):
            subjects[call.step.target].append((call.describe_subject(), callers[call.step.target]))
    return dict(subjects)


def _describe_call(relations: Relations, call: _ExternalCall) -> _CallForm:
    outcomes = relations.externals[call.step.target].outcomes
    flow = call.flow
    failures = {
        s.index for s in flow.steps if isinstance(s, Fail) and flow.depends_on(s, call.step)
    }
    awaited = (each for each in outcomes if failures and failures & call.follow_outcome(each))
    return _CallForm(
        frozenset(call.collect_literals()), frozenset(call.step.values), frozenset(awaited)
    )


@derive_relation(level=1)
def _group_callers(relations: Relations, external: str) -> Mapping[_Subject | str, list[Any]]:
    """Return the callers by their subject, and those subjects as the item `subjects`."""
    groups = defaultdict[_Subject | str, list[Any]](list)
    for service in sorted(relations.calling_services.get(external, ())):
        for subject, caller in _map_subjects(relations, service).get(external, ()):
            groups[subject].append(caller)
    return {**groups, "subjects": sorted(groups, key=_rank_subject)}


def _rank_subject(subject: _Subject | str) -> list[list[str]]:
    return [sorted(map(repr, member)) for member in subject]


def _share_state(profile: ServiceProfile, first: str, second: str) -> bool:
    """Tell whether one of two operations writes a table that decides what the other does."""
    return any(
        profile.footprints[writer].written_tables
        & profile.footprints[reader].tested_tables
        & profile.get_data_flow(reader).deciding_tables
        for writer, reader in ((first, second), (second, first))
    )


def _can_create_subject(call: _ExternalCall, other: _ExternalCall, outcome: str) -> bool:
    """A call that waits on `outcome` is the later one."""
    if other.name == call.name:
        is_alternative = not call.flow.can_both_run(call.step, other.step)
        queries = (s for s in call.flow.list_dependencies(call.step) if isinstance(s, Call))
        subject = call.flow.collect_fields(get_expressions(call.step))
        is_chosen = not any(subject & call.flow.collect_fields(get_expressions(s)) for s in queries)
        if not (is_alternative and is_chosen) or _share_state(call.profile, call.name, call.name):
            return False
    if other.step.target != call.step.target:
        return (
            not call.list_reactions(outcome)
            and other.profile is call.profile
            and not other.step.bookkeeping
            and call.can_share_subject(other, False)
            and _can_overtake(call, other)
        )
    has_action = have_different_literals(call.step.values, other.step.values)
    return (
        (
            call.collect_literals() != other.collect_literals()
            or call.step.values.keys() != other.step.values.keys()
        )
        and call.can_share_subject(other, has_action or not call.step.key)
        and Fail not in map(type, other.list_reactions(outcome))
        and _can_overtake(call, other)
    )


def _can_overtake(call: _ExternalCall, other: _ExternalCall) -> bool:
    """Tell whether `other` undoes nothing, and no message fixes the order of the two calls."""
    own, theirs = call.footprint, other.footprint
    if other.step.compensates:
        return False
    later_sends = (s for s in theirs.sends.get(own.input_channel, ()) if s.index > other.step.index)
    return other.name == call.name or not (
        theirs.input_channel in (own.input_channel, *own.sends) or any(later_sends)
    )
