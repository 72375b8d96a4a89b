"""Finds the operations that lead to the counted steps, and describes their inputs."""

from collections.abc import Iterable, Iterator, Mapping

from retrycheck.analysis.footprints import Channel, get_input_channel
from retrycheck.model.declarations import External, Operation, Table
from retrycheck.model.rewriting import renumber_steps
from retrycheck.model.steps import Call, Lock, Lookup
from retrycheck.planner.intent.cuts import Cut
from retrycheck.planner.intent.roots import find_roots
from retrycheck.planner.intent.verdicts import IntentVerdict, Scope
from retrycheck.planner.intent.views import RunView
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.values import compute_digest
from retrycheck.semantics.bounds.value_domains import list_tables


def find_uncut_operations(view: RunView, verdict: IntentVerdict) -> Cut:
    """Visit once each sender on the way to the steps, and each operation that shares its state.

    The result has all of their steps, without counts.
    """
    names = list(dict.fromkeys(step.operation for step in verdict.steps))
    names += sorted({*_iter_key_sharers(view, verdict)}.difference(names))
    visited, channels = set(names), set[Channel]()
    for name in names:
        profile = view.get_profile(name)
        footprint = profile.footprints[name]
        others = [*footprint.callees, *_iter_local_peers(view, name)]
        for table in footprint.accessed_tables:
            others += (writer for writer, _ in profile.table_writers.get(table, ()))
        if footprint.input_channel not in channels:
            channels.add(footprint.input_channel)
            others += view.list_senders(footprint.input_channel)
        names += sorted(set(others) - visited)
        visited.update(others)
    operations = {name: view.get_profile(name).service.operations[name] for name in sorted(names)}
    roots = find_roots(view, verdict.goal.open_topics, visited)
    return Cut(operations, frozenset(names), roots.operations)


def describe_scope(view: RunView, cut: Cut) -> Scope:
    def collect_inputs(names: Iterable[str]) -> set[str]:
        operations = (cut.operations[name] for name in names)
        return {_get_declaration_key(get_input_channel(o)) for o in operations if o.poll is None}

    roots = collect_inputs(cut.roots)
    return Scope(
        tuple(sorted(roots)),
        tuple(sorted(collect_inputs(cut.driven) - roots)),
        compute_digest([_digest_operation(view, item) for item in cut.operations.values()]),
        tuple(cut.operations),
        tuple(sorted(cut.roots)),
    )


def _iter_key_sharers(view: RunView, verdict: IntentVerdict) -> Iterator[str]:
    """Yield the operations whose calls can make a counted call a repeat."""
    for step in verdict.steps:
        plan = view.get_plan(step.operation)
        call = plan.profile.footprints[step.operation].steps[step.index] if step.subject else None
        if isinstance(call, Call) and _stores_keys(plan.context.externals.get(call.target)):
            yield from (other.operation for other in view.list_calls(call.target))


def _iter_local_peers(view: RunView, name: str) -> Iterator[str]:
    """Yield the operations of the service that take a lock of `name`, or store its keys."""
    plan = view.get_plan(name)
    footprints, externals = plan.profile.footprints, plan.context.externals
    steps = footprints[name].steps
    locks = {step.name for step in steps if isinstance(step, Lock)}
    targets = {target for target in footprints[name].externals if _stores_keys(externals[target])}
    for other, footprint in footprints.items() if locks or targets else ():
        has_lock = any(isinstance(step, Lock) and step.name in locks for step in footprint.steps)
        if has_lock or not targets.isdisjoint(footprint.externals):
            yield other
    for lookup in (step for step in steps if isinstance(step, Lookup)):
        yield from (call.operation for call in view.list_calls(lookup.target))


def _stores_keys(external: External | None) -> bool:
    return external is not None and external.idempotency in ("by_key", "overwrite")


def _get_declaration_key(channel: Channel) -> str:
    return f"{'topic' if channel.is_topic else 'request'} {channel.name}"


def _digest_operation(view: RunView, operation: Operation) -> bytes:
    return _digest_declarations(operation, view.get_profile(operation.name).service.tables)


@memoize_by_identity(8192)
def _digest_declarations(operation: Operation, tables: Mapping[str, Table]) -> bytes:
    steps = operation.steps
    accessed = {name: tables[name] for name in list_tables([operation])}
    return compute_digest((operation.input, operation.poll, renumber_steps(steps)[0], accessed))
