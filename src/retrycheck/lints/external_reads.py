"""Calls that act on what an external answered, while another input acts on the same answer."""

import itertools
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import AccessAnalysis, HeldLock, collect_sources, locate_lock
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import is_send
from retrycheck.lints.attempts import Attempt, StepInstance, iter_reached_sites, iter_traced_fields
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.fan_out import WORK_LEVEL
from retrycheck.lints.relays import get_outcomes
from retrycheck.lints.required_facts import require_facts
from retrycheck.lints.work_targets import collect_targets
from retrycheck.model.declarations import Message
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import (
    Call,
    Lookup,
    Publish,
    Return,
    Step,
    get_expressions,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.relations.views import derive_relation
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.edits import exclude_dependent_answers
from retrycheck.slices.values import Hazard


class _Query(NamedTuple):
    """The step `entry` gets what `external` answers to a question with `fields` of the input."""

    entry: Call
    external: str
    fields: frozenset[str]


def iter_external_reads(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Yield the work at externals that rests on an answer which another input can get too.

    The model does not say whether that work changes the answer, unless it has `dependent_answers`.
    """
    for query, work in _iter_exposed_work(relations, profile, name):
        target = get_step_target(work)
        remedy = f"Hold a `session` lock from the query to that step, or let {target} refuse it."
        if isinstance(work, Call) and _can_refuse(relations, work):
            remedy = (
                "Hold a `session` lock from the query to the call, or send every call on that "
                "answer to one external, with the queried fields as its `key`."
            )
        subject = f" for the same {', '.join(sorted(query.fields))}" * bool(query.fields)
        reason = (
            f"Its step on {target} depends on what {query.external} answered{subject}, and another "
            f"input can act on that answer too. {remedy}"
        )
        path = ("externals", query.external, "dependent_answers")
        hazard = Hazard(name, "repeats_test", target, reason)
        edit = exclude_dependent_answers(query.external)
        independent = require_facts(relations, hazard, {path: "excluded"})
        locked = (
            require_facts(relations, hazard, _list_lock_facts(relations, lock, work))
            for lock in sorted(_collect_locks(relations, name, query, work), key=repr)
            if lock[:2] in _intersect_locks(relations, query.external, profile.service.name)[None]
        )
        options = [*locked, independent]
        holding = (each for each in options if not each.reason)
        result = next(itertools.chain(holding, (o for o in options if o.missing_facts)), hazard)
        yield result.advise_edit(edit)


def _iter_exposed_work(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[tuple[_Query, Call | Publish]]:
    """A query with the identity is shared too, if the work names another identifier that it has."""
    message = profile.service.operations[name].input
    for query in _iter_queries(relations, profile, name):
        flow, is_own = profile.get_data_flow(name), query.fields >= {*message.identity}
        if is_own:
            fields = (f for f in query.fields - {*message.identity} if _can_be_shared(message, f))
            query = query._replace(fields=frozenset(fields))
        for work in flow.steps:
            if not (isinstance(work, Call | Publish) and can_do_work(work, relations.externals)):
                continue
            if is_own and query.fields.isdisjoint(flow.collect_fields(get_expressions(work))):
                continue
            if _uses_answer(relations, flow, query, work) and not _is_safe(
                relations, name, query, work
            ):
                yield query, work


def _can_be_shared(message: Message, field: str) -> bool:
    type_ = message.fields[field]
    is_identifier = type_.kind == "string" or bool(type_.namespace)
    return is_identifier and type_.kind != "unique" and not type_.is_message_identifier


def _is_amount(message: Message, field: str) -> bool:
    type_ = message.fields[field]
    return type_.kind == "int" and not type_.namespace and field not in message.identity


def _collect_locks(relations: Relations, name: str, query: _Query, work: Step) -> set[HeldLock]:
    """Return those from `query` to `work` that two inputs with one subject share."""
    attempt = Attempt(relations, name)
    analysis = AccessAnalysis(attempt.operation, attempt.flow, attempt.profile.service.tables, {})
    subject = [field for field in query.fields if not _is_amount(attempt.operation.input, field)]
    key = tuple(map(InputField, subject or query.fields))
    locks = analysis.collect_locks(query.entry, work) if isinstance(work, Call) else ()
    return {lock for lock in locks if locate_lock(lock, key)}


@derive_relation(level=WORK_LEVEL + 1)
def _intersect_locks(
    relations: Relations, external: str, service: str
) -> Mapping[None, set[tuple[str, str]]]:
    """Return the locks that each operation holds while it acts on an answer of `external`."""
    held = []
    for each in sorted({service, *relations.calling_services.get(external, ())}):
        profile = relations.profiles[each]
        for name, footprint in profile.footprints.items():
            if external in footprint.externals or footprint.callees:
                held += [
                    {lock[:2] for lock in _collect_locks(relations, name, query, work)}
                    for query, work in _iter_exposed_work(relations, profile, name)
                    if query.external == external
                ]
    return {None: set.intersection(*held) if held else set()}


def _list_lock_facts(
    relations: Relations, lock: HeldLock, work: Call | Publish
) -> dict[FactPath, FactValue]:
    """A lock stops no call that is applied after its holder has given up, or has lost it."""
    paths: list[FactPath] = [("services", lock.service, "connection_loss")] * lock.needs_connection
    externals = [target := get_step_target(work)]
    if is_send(work):
        names = list_transitive_callees(relations, target)
        paths += (("operations", name, "late_calls") for name in names)
        footprints = (relations.profiles[get_service_name(n)].footprints[n] for n in names)
        externals = [external for footprint in footprints for external in footprint.externals]
    applied = (name for name in externals if relations.externals[name].idempotency != "read_only")
    paths += (("externals", name, "late_calls") for name in applied)
    return dict.fromkeys(sorted(paths), "excluded")


def _iter_queries(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[_Query]:
    for step in profile.footprints[name].steps:
        if not (isinstance(step, Call) and step.binding) or step.bookkeeping:
            continue
        flow = profile.get_data_flow(name)
        if not step.calls_operation:
            if relations.externals[step.target].idempotency == "read_only":
                yield _Query(
                    step, step.target, frozenset(flow.collect_fields(get_expressions(step)))
                )
            continue
        for external, fields in _list_returned_queries(relations, step.target)[None]:
            values = (step.values[field] for field in fields if field in step.values)
            yield _Query(step, external, frozenset(flow.collect_fields(values)))


@derive_relation()
def _list_returned_queries(
    relations: Relations, name: str
) -> Mapping[None, list[tuple[str, tuple[str, ...]]]]:
    """Return each `read_only` external that decides the result of `name`, and the sent fields."""

    def decides_result(site: StepInstance) -> bool:
        flow = site.attempt.flow
        returns = (step for step in flow.steps if isinstance(step, Return))
        is_call = isinstance(site.step, Call) and not site.step.bookkeeping
        return is_call and any(flow.depends_on(step, site.step) for step in returns)

    queries = []
    for site in iter_reached_sites(Attempt(relations, name).list_sites(), decides_result):
        call = site.step
        if not isinstance(call, Call) or call.calls_operation or not decides_result(site):
            continue
        if relations.externals[call.target].idempotency == "read_only":
            fields = iter_traced_fields(site.resolve_values(get_expressions(call)))
            queries.append((call.target, tuple(field.name for field in fields)))
    return {None: queries}


def _uses_answer(relations: Relations, flow: DataFlow, query: _Query, work: Call | Publish) -> bool:
    """A provider that can refuse is taken to test an answer that it gets, unless that has a key."""
    entry, uses = query.entry, collect_sources(flow, flow.list_conditions(work))
    if entry.key or not (isinstance(work, Call) and _can_refuse(relations, work)):
        uses = uses | collect_sources(flow, get_expressions(work))
    has_outcomes = len(get_outcomes(relations, entry)) > 1
    return any(
        use.step_index == entry.index and (use.member != "outcome" or has_outcomes) for use in uses
    )


def _can_refuse(relations: Relations, call: Call) -> bool:
    return not call.calls_operation and len(relations.externals[call.target].outcomes) > 1


def _is_safe(relations: Relations, name: str, query: _Query, work: Call | Publish) -> bool:
    """Tell whether `work` reaches no external, or can be refused."""
    attempt = Attempt(relations, name)
    flow, profile = attempt.flow, attempt.profile
    if is_send(work):
        targets = collect_targets(StepInstance(attempt, work), is_relayed=False)
        if all(service for service, _ in targets):
            return True
    if isinstance(work, Publish):
        return False
    if not _can_refuse(relations, work):
        return False
    idempotency = relations.externals[work.target].idempotency
    is_keyed = (
        idempotency == "by_key"
        and _has_input_key(flow, work)
        and flow.collect_fields(work.key) <= query.fields
        and len(_collect_first_calls(relations, profile, query.entry.target)) == 1
    )
    return idempotency == "overwrite" or is_keyed or _has_amount(attempt, work)


def _collect_first_calls(
    relations: Relations, profile: ServiceProfile, source: str
) -> set[tuple[str, tuple[Constant | None, ...]]]:
    """Return the target and the key's literals of each first call on an answer of `source`."""
    found = set[tuple[str, tuple[Constant | None, ...]]]()
    for name in (n for n, footprint in profile.footprints.items() if source in footprint.externals):
        flow = profile.get_data_flow(name)
        calls = [
            step
            for step in flow.steps
            if isinstance(step, Call) and can_do_work(step, relations.externals)
            if source in map(get_step_target, flow.list_dependencies(step))
        ]
        for position, call in enumerate(calls):
            if not any(flow.can_both_run(earlier, call) for earlier in calls[:position]):
                parts = map(flow.resolve_value, call.key)
                key = tuple(part if isinstance(part, Constant) else None for part in parts)
                found.add((call.target, key))
    return found


def _has_input_key(flow: DataFlow, call: Call) -> bool:
    """Tell whether each part of the key of `call` is a literal or a field."""
    return bool(call.key) and all(map(flow.resolve_value, call.key))


def _has_amount(attempt: Attempt, call: Call) -> bool:
    """Tell whether `call` sends an amount, which its refusal is taken to test."""
    fields = attempt.flow.collect_fields(call.values.values())
    return any(_is_amount(attempt.operation.input, name) for name in fields)


def iter_shared_lookups(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Yield each call that a `lookup` guards, under a key that two classes of inputs can share."""
    operation = profile.service.operations[name]
    for lookup in (step for step in profile.footprints[name].steps if isinstance(step, Lookup)):
        flow = profile.get_data_flow(name)
        key = tuple(map(flow.resolve_value, lookup.key))
        requirement = operation.requirements.get("idempotency")
        classes = (operation.input.identity, requirement.key if requirement else None)
        if (
            None in key
            or relations.externals[lookup.target].idempotency != "none"
            or any(each and set(map(InputField, each)) <= set(key) for each in classes)
        ):
            continue
        analysis = AccessAnalysis(operation, flow, profile.service.tables, {})
        for call in (s for s in flow.steps if isinstance(s, Call) and flow.depends_on(s, lookup)):
            is_guarded = (
                call.target == lookup.target and tuple(map(flow.resolve_value, call.key)) == key
            )
            locks = analysis.collect_locks(lookup, call)
            if is_guarded and not any(locate_lock(lock, key) for lock in locks):
                reason = (
                    f"Its call of {call.target} depends on a `lookup` of a key that another input "
                    "can look up too, and both then find nothing. Hold a `session` lock on that "
                    "key from the `lookup` to the call, or make its fields the `key` of "
                    "`idempotency`."
                )
                yield Hazard(name, "repeats_test", call.target, reason)
