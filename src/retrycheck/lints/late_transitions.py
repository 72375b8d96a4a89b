"""Work that precedes the change of its status, while another operation can end that status.

The work is irreversible: an increment, or a call of an external that neither overwrites nor only
reads. Its *transition* records it by a conditional write of a literal, or by a delete. A
*contender* is another operation whose write makes the transition miss. These exclude the race:

- The work has a compensation, or some work runs only after the status of the contender.
- The contender can store the status of the transition too, or reaches the same external or the
  service that did the work.
- The contender only requeues the row, and no other operation can end that status.
- Only the operation that does the work, or a caller of it, sends to the contender.
- A lock covers the test, the work and the transition.
- The row is claimed, and the contender accepts the status before and after that claim and does no
  other work. That is taken to cancel work in progress on purpose.
"""

import functools
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import Cell
from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.analysis.footprints import get_output_channel, is_send
from retrycheck.analysis.reachability import KnownValues, collect_reached_steps
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.chains import Chains, Invocation
from retrycheck.lints.declarations import settle_by_flow
from retrycheck.lints.effects import admits_claims, is_irreversible, map_claims
from retrycheck.lints.exclusions import CriticalSection, check_section
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.status_conflicts import (
    StatusConflict,
    admits_status,
    has_handler,
    interrupts_claim,
    is_requeue,
    list_enabled_steps,
    list_reactions,
    list_status_conflicts,
)
from retrycheck.model.expressions import Binding, BindingMember
from retrycheck.model.steps import (
    Call,
    Publish,
    Read,
    Return,
    Step,
    Write,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


class _Effect(NamedTuple):
    """`step` of the operation of `invocation` does work that no later write replaces."""

    invocation: Invocation
    step: Step


def iter_late_transitions(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    return _LateTransitions(chains).iter_hazards(profile, name)


class _LateTransitions:
    def __init__(self, chains: Chains) -> None:
        self._chains, self._relations = chains, chains.relations
        self._list_conflicts = functools.cache(functools.partial(list_status_conflicts, chains))
        self._map_reply_paths = functools.cache(self._find_reply_paths)
        self._list_webhook_conflicts = functools.cache(self._find_webhook_conflicts)

    def iter_hazards(self, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
        steps = profile.footprints[name].steps
        compensated = {index for step in steps for index in getattr(step, "compensates", ())}
        for work in (step for step in steps if isinstance(step, Call | Publish)):
            if work.bookkeeping or work.compensates or work.index in compensated:
                continue
            first = self._chains.get_first_invocation(name)
            if is_send(work):
                yield from self._iter_dropped_replies(first, work)
            elif is_irreversible(self._relations, first, work):
                yield from self._iter_dropped_webhooks(first, work)
            if isinstance(work, Call):
                yield from self._iter_own_transitions(first, work)
                yield from self._iter_callee_transitions(first, work)

    def _iter_own_transitions(self, first: Invocation, call: Call) -> Iterator[Hazard]:
        """A search finds the race of a write that tests nothing after `call`: it overwrites."""
        for conflict in self._list_conflicts(first.name):
            write, cell = conflict.transition.step, conflict.transition.cell
            if (
                write.index > call.index
                and (
                    write.where
                    or not cell.column
                    or first.analysis.collect_guards(write, call.index)[0]
                )
                and (None not in cell.key or _awaits_transition(first, call, conflict))
                and self._follows_success(first, call, write)
                and not has_handler(conflict, call.index)
            ):
                yield from self._check_conflict(
                    first, call, self._find_effect(first, call), conflict
                )

    def _iter_callee_transitions(self, first: Invocation, call: Call) -> Iterator[Hazard]:
        flow = first.analysis.flow
        for later in flow.steps[call.index + 1 :]:
            if not (isinstance(later, Call) and later.calls_operation) or later.compensates:
                continue
            callees = frozenset(list_transitive_callees(self._relations, later.target))
            if not any(map(self._list_conflicts, sorted(callees))):
                continue
            is_tested = any(is_marked_as_work(s) and flow.depends_on(s, later) for s in flow.steps)
            for invocation in self._chains.list_invocations(first, [later], callees, False):
                for conflict in self._iter_reached_conflicts(invocation):
                    is_reported = Return in map(type, list_reactions(conflict))
                    if self._follows_success(first, call, later) and not (
                        has_handler(conflict) or (is_tested and is_reported)
                    ):
                        effect = self._find_effect(first, call)
                        yield from self._check_conflict(first, call, effect, conflict)

    def _iter_dropped_replies(self, first: Invocation, send: Call | Publish) -> Iterator[Hazard]:
        """An operation of the chain is no contender, and one that reacts to it settles it."""
        chains, paths = self._chains, self._map_reply_paths(first.name)
        followed = frozenset[str]().union(*paths.values())
        invocations = chains.list_invocations(first, [send], followed, False) if followed else []
        members = {
            invocation.name
            for invocation in invocations
            if invocation.analysis.operation.poll is None
        }
        reached = [
            conflict
            for invocation in invocations
            if invocation.is_deferred and invocation.name in paths and invocation.name != first.name
            for conflict in self._iter_reached_conflicts(invocation)
            if conflict.change.invocation.name not in members
            and _awaits_transition(first, send, conflict)
        ]
        handled = {conflict.change.write for conflict in reached if has_handler(conflict)}
        for conflict in (each for each in reached if each.change.write not in handled):
            effect = self._find_replied_work(
                first, send, paths[conflict.transition.invocation.name]
            )
            yield from self._check_conflict(first, send, effect, conflict)

    def _find_reply_paths(self, name: str) -> dict[str, frozenset[str]]:
        """Return the operations on the way from `name` to each party of a conflict of its peers."""
        profile = self._relations.profiles[get_service_name(name)]
        collect_path = functools.partial(self._chains.return_paths.collect_operations, name)
        peers, tables = _list_peer_writers(profile, name), profile.footprints[name].accessed_tables
        if not any(map(collect_path, peers)):
            return {}
        parties = {
            party
            for peer in peers
            for table, contenders in _map_contenders(self._relations, peer)[None].items()
            if table in tables
            for party in (peer, *contenders)
        }
        return {party: frozenset(collect_path(party)) for party in parties}

    def _iter_dropped_webhooks(self, first: Invocation, call: Call | Publish) -> Iterator[Hazard]:
        """No step links a subscriber to `call`, so only a contender's irreversible work counts."""
        analysis = first.analysis
        statements = [s for s in analysis.flow.steps[: call.index] if isinstance(s, Read | Write)]
        for conflict in self._list_webhook_conflicts(first.name) if statements else ():
            transition = conflict.transition
            for step in (each for each in statements if each.table == transition.step.table):
                cell = analysis.create_cell(step, transition.cell.column)
                own = conflict._replace(transition=transition._replace(cell=cell))
                if _awaits_transition(first, call, own):
                    yield from self._check_conflict(first, call, _Effect(first, call), own)

    def _find_webhook_conflicts(self, name: str) -> list[StatusConflict]:
        """Return the unhandled conflicts of subscribers on the tables of the operation `name`."""
        profile = self._relations.profiles[get_service_name(name)]
        operations, peers = profile.service.operations, _list_peer_writers(profile, name)
        if not (subscribers := [peer for peer in peers if operations[peer].topic]):
            return []
        tables = profile.footprints[name].accessed_tables.difference(
            _map_contenders(self._relations, name)[None]
        )
        return [
            conflict
            for peer in subscribers
            if not tables.isdisjoint(_map_contenders(self._relations, peer)[None])
            for conflict in self._list_conflicts(peer)
            if conflict.transition.step.table in tables
            and conflict.change.invocation.name != name
            and not has_handler(conflict)
            and self._has_irreversible_work(conflict)
        ]

    def _has_irreversible_work(self, conflict: StatusConflict) -> bool:
        transition, change, status = conflict
        assert transition.value is not None
        return any(
            step is not change.step and is_irreversible(self._relations, change.invocation, step)
            for step in list_enabled_steps(change, status, transition.value)
        )

    def _iter_reached_conflicts(self, invocation: Invocation) -> Iterator[StatusConflict]:
        """Yield the conflicts of `invocation`, with the cell in terms of the first input."""
        for conflict in self._list_conflicts(invocation.name):
            if invocation.can_run((transition := conflict.transition).step):
                cell = invocation.translate_cell(transition.cell)
                yield conflict._replace(transition=transition._replace(cell=cell))

    def _find_effect(self, first: Invocation, work: Step) -> _Effect | None:
        """Return the irreversible work that `work` is, or that its callees do."""
        effects = [_Effect(first, work)]
        if isinstance(work, Call) and work.calls_operation and first.can_run(work):
            callees = frozenset(list_transitive_callees(self._relations, work.target))
            invocations = self._chains.list_invocations(first, [work], callees, False)
            effects = [_Effect(s, step) for s in invocations for step in s.analysis.flow.steps]
        return next(filter(self._can_apply, effects), None)

    def _find_replied_work(
        self, first: Invocation, send: Step, path: frozenset[str]
    ) -> _Effect | None:
        """Return irreversible work after which an operation of `path` sends to the next."""
        for invocation in self._chains.list_invocations(first, [send], path, False):
            if invocation.is_summarized:
                return _Effect(first, send)
            steps = invocation.analysis.flow.steps
            replies = [
                s for s in steps if is_send(s) and self._chains.feeds_any(invocation, s, path)
            ]
            for step in filter(is_marked_as_work, steps if replies else ()):
                if (
                    isinstance(step, Call | Write)
                    and any(self._follows_success(invocation, step, reply) for reply in replies)
                    and (effect := self._find_effect(invocation, step))
                ):
                    return effect
        return None

    def _can_apply(self, effect: _Effect) -> bool:
        return is_irreversible(self._relations, *effect) and effect.invocation.can_run(effect.step)

    def _follows_success(self, invocation: Invocation, work: Step, step: Step) -> bool:
        """Tell whether `step` can run after `work` has been applied."""
        assert isinstance(work, Call | Write)
        results: list[KnownValues] = [{Binding(work.binding or ""): True}]
        if isinstance(work, Call):
            if work.calls_operation:
                profile = self._relations.profiles[get_service_name(work.target)]
                outcomes = set(profile.callees[work.target].outcomes)
            else:
                external = self._relations.externals[work.target]
                outcomes = set(external.outcomes).difference(external.failed_outcomes)
            results = [
                {BindingMember(work.binding or "", "outcome"): outcome} for outcome in outcomes
            ]
        flow = invocation.analysis.flow
        return any(step.index in collect_reached_steps(flow, known, work) for known in results)

    def _check_conflict(
        self,
        first: Invocation,
        work: Call | Publish,
        effect: _Effect | None,
        conflict: StatusConflict,
    ) -> Iterator[Hazard]:
        """No lock covers the selection of a poller, or the write of another operation."""
        transition, change, _ = conflict
        if effect is None or not _can_intervene(first, work, conflict):
            return
        if (
            self._can_undo(conflict, effect)
            or interrupts_claim(self._chains, first, conflict)
            or is_requeue(self._chains, conflict)
            or self._reports_result(change.invocation.name, first, work, effect)
        ):
            return
        cell, target = transition.cell, get_step_target(work)
        is_own = transition.invocation.name == first.name
        subject = f"{cell.table}.{cell.column}" if cell.column else f"the row of {cell.table}"
        reason = (
            f"{'It' if is_own else transition.invocation.name} changes {subject} only after the "
            f"work on {get_step_target(effect.step)}. In between, {change.invocation.name} can "
            "change it as if that work were not done. Claim the row first, with a status that the "
            "other operation does not accept, or undo the work if the write misses."
        )
        if is_own and (reader := _find_test(first, work, cell)):
            section = CriticalSection(first.analysis, reader, cell, transition.step)
            contender = change.invocation.name
            hazard = check_section(
                self._relations, section, contender, [change.write], reason, target
            )
        else:
            hazard = Hazard(first.name, "repeats_test", target, reason)
        steps = [(item.invocation.name, item.step.index) for item in (effect, transition)]
        # A transition that overwrites the status of the contender counts all the same.
        if not admits_status(
            transition.invocation, transition.step, transition.write.cell, change.value
        ):
            hazard = settle_by_flow(self._relations, hazard, steps, is_owed=True)
        yield hazard

    def _reports_result(
        self, contender: str, first: Invocation, work: Step, effect: _Effect
    ) -> bool:
        """Tell whether only the operations that know the result of `effect` send to `contender`.

        A publish that does not depend on `work`, such as a timer, knows no result.
        """
        relations, pending = self._relations, [contender]
        for name in pending:
            profile = relations.profiles[get_service_name(name)]
            channel = profile.footprints[name].input_channel
            senders = [
                operation.operation for operation in relations.upstream_operations.get(channel, ())
            ]
            if not senders or profile.service.operations[name].poll:
                return False
            for sender in senders:
                if effect.invocation.name not in list_transitive_callees(relations, sender):
                    pending += [] if sender in pending else [sender]
                elif sender == first.name and not all(
                    first.analysis.flow.depends_on(step, work)
                    for step in first.analysis.flow.steps
                    if isinstance(step, Publish) and get_output_channel(step) == channel
                ):
                    return False
        return first.name not in pending

    def _can_undo(self, conflict: StatusConflict, effect: _Effect) -> bool:
        """Tell whether the contender reaches the external of `effect`, or its calling service."""
        _, (invocation, _, write, _), status = conflict
        relations, target = self._relations, get_step_target(effect.step)
        service = get_service_name(effect.invocation.name)
        is_remote = service != get_service_name(invocation.name)
        for step in invocation.analysis.flow.steps:
            if not admits_status(invocation, step, write.cell, status):
                continue
            if isinstance(effect.step, Call) and get_step_target(step) == target:
                return True
            receivers: list[str] = []
            if isinstance(step, Publish):
                receivers = list_subscribers(relations, step.topic)
            elif isinstance(step, Call) and step.calls_operation:
                receivers = list(list_transitive_callees(relations, step.target))
            for name in receivers:
                footprint = relations.profiles[get_service_name(name)].footprints[name]
                if target in footprint.externals or (
                    get_service_name(name) == service
                    and (is_remote or target in footprint.written_tables)
                ):
                    return True
        return False


@derive_trace(level=0)
def _map_contenders(relations: Relations, name: str) -> Mapping[None, dict[str, set[str]]]:
    """Return by table the contenders in the conflicts of the operation `name`."""
    contenders: dict[str, set[str]] = {}
    for transition, change, _ in list_status_conflicts(Chains(relations), name):
        contenders.setdefault(transition.step.table, set()).add(change.invocation.name)
    return {None: contenders}


def _list_peer_writers(profile: ServiceProfile, name: str) -> list[str]:
    tables = profile.footprints[name].accessed_tables
    return sorted({writer for table in tables for writer in list_writers(profile, table)} - {name})


def _awaits_transition(first: Invocation, work: Step, conflict: StatusConflict) -> bool:
    """Tell whether the operation stores the status for `work`, or tests for the contender's."""
    cell = conflict.transition.cell
    return (cell.table, cell.column) in map_claims(first, work, cell) or not admits_status(
        first, work, cell, conflict.change.value
    )


def _can_intervene(first: Invocation, work: Step, conflict: StatusConflict) -> bool:
    """Tell whether the row admits the write of the contender while `work` is in progress."""
    transition, change, status = conflict
    cell = transition.cell
    claim = map_claims(first, work, cell).get((cell.table, cell.column))
    has_status = claim == status if claim else admits_status(first, work, cell, status)
    return has_status and admits_claims(first, work, cell, change)


def _find_test(first: Invocation, work: Step, cell: Cell) -> Step | None:
    """Return the last statement on the row of `cell` on which `work` depends."""
    analysis = first.analysis
    statements = (s for s in analysis.flow.list_dependencies(work) if isinstance(s, Read | Write))
    tests = [
        step
        for step in statements
        if step.index < work.index and analysis.create_cell(step, cell.column) == cell
    ]
    return tests[-1] if tests else None
