"""The meaning of runtime facts under the may and must semantics (docs/semantics.md).

`resolve_facts` works on operations, so rules can use it for all inputs. `build_runtime_table`
applies its result to the inputs of one scenario.
"""

from collections.abc import Sequence
from typing import NamedTuple

from retrycheck.analysis.call_graphs import map_callers
from retrycheck.model.declarations import Operation
from retrycheck.model.facts import resolve_delivery, resolve_fact
from retrycheck.model.plain_forms import is_durable
from retrycheck.model.type_channels import remove_type_suffixes
from retrycheck.schema.facts import FactPath, FactValue, KeyFields
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.traces import ScenarioInput, Semantics
from retrycheck.schema.values import Value
from retrycheck.semantics.execution.values import convert_sample
from retrycheck.slices.routing_keys import find_mutable_column, find_nullable_field
from retrycheck.slices.slices import Slice, TopicSources, has_final_state

# Pairs of a field of one input and a field of another. The condition holds if each pair is equal,
# so `()` holds for any two inputs. `None` holds for none.
Condition = tuple[tuple[str, str], ...] | None
_Facts = dict[FactPath, FactValue]


class Transitions(NamedTuple):
    """The delivery transitions that an input admits besides its first delivery."""

    can_retry: bool
    can_redeliver_running: bool  # The input is unsettled, and has a running attempt.
    can_redeliver_settled: bool
    can_drop: bool


class Ordering(NamedTuple):
    """Two inputs of the operation are ordered if `condition` holds."""

    condition: Condition
    blocks_after_failure: bool


class OperationRuntime(Value, frozen=True):
    """`member_limit` is the `concurrency` of the pool, or `None` if it is unbounded.

    `shares_member` holds, for each operation of the slice, the condition under which an input of
    this operation shares a member with an input of that one; the two may be the same input.
    `ordering` constrains the start of attempts. `waiting` replaces it in the test of whether an
    input that never completes waits for an earlier one. With `is_drop_final`, a dropped input is
    not redelivered although one that has returned can be.
    """

    transitions: Transitions
    is_drop_final: bool
    member_limit: int | None
    has_overlapping_handoff: bool
    shares_member: dict[str, Condition]
    ordering: Ordering
    waiting: Ordering


class InputRuntime(Value, frozen=True):
    """The facts of one input of a scenario. The sets hold input indexes.

    An attempt starts only while fewer than `member_limit` attempts of `member_inputs` are running
    and not stale. `can_become_stale` is set only if that can ever allow a start.
    """

    transitions: Transitions
    is_drop_final: bool
    member_limit: int | None
    member_inputs: frozenset[int]
    can_become_stale: bool
    earlier_inputs: frozenset[int]
    blocks_after_failure: bool
    awaited_inputs: frozenset[int]
    waits_after_failure: bool


@memoize_by_identity(16)
def resolve_facts(slice_: Slice, semantics: Semantics) -> dict[str, OperationRuntime]:
    """Return the effective facts of the checked operation and its peers, by qualified name."""
    facts = {fact.path: fact.value for fact in slice_.facts}
    operations = (slice_.operation, *slice_.peers)
    is_may = semantics == "may"
    for operation in operations if is_may else ():
        path = ("operations", operation.name, "routing")
        key = facts.get(path)
        if find_nullable_field(operation, key) or find_mutable_column(slice_, operation, key):
            del facts[path]
    # A callee can start while its callers wait.
    callers, resolved = map_callers(operations) if slice_.composition else {}, {}
    for operation in operations:
        pool = str(facts.get(("operations", operation.name, "pool"), ""))
        limit = resolve_fact(facts, ("pools", pool, "concurrency"), semantics)
        handoff = resolve_fact(facts, ("pools", pool, "handoff"), semantics)
        can_block = _can_block_later_inputs(slice_, operation)
        transitions, is_drop_final = _resolve_transitions(slice_, facts, operation, semantics)
        ordering = _resolve_production_order(slice_, facts, operation, semantics)
        # A broker can drop an input whose attempt still runs on an old member. Without a block, a
        # retry can follow a later input too, which only the may semantics admits.
        is_overtaken = transitions.can_drop and (handoff == "overlapping")
        if is_overtaken and (is_may or not transitions.can_retry):
            ordering = ordering._replace(blocks_after_failure=False)
        resolved[operation.name] = OperationRuntime(
            transitions,
            is_drop_final,
            member_limit=limit if isinstance(limit, int) else None,
            has_overlapping_handoff=handoff == "overlapping",
            shares_member={
                other.name: None
                if other.name in callers.get(operation.name, ())
                else _resolve_sharing(facts, operation, other, is_may)
                for other in operations
            },
            ordering=ordering,
            # A blocked topic holds back later messages in whichever order they were produced.
            waiting=_resolve_topic_order(facts, operation, "must" if can_block else "may")
            if is_may
            else _resolve_production_order(slice_, facts, operation, "may"),
        )
    return resolved


def is_member_limited(runtime: OperationRuntime) -> bool:
    return runtime.member_limit is not None and any(
        condition is not None for condition in runtime.shares_member.values()
    )


def _can_block_later_inputs(slice_: Slice, operation: Operation) -> bool:
    """Only a final state of a composition observes a wait, and only one behind a stuck input."""
    if (composition := slice_.composition) is None:
        return True
    return has_final_state(slice_) and operation.name not in composition.infallible_operations


def _observes_drops(slice_: Slice) -> bool:
    """Tell whether a final state or an expiry of a composition waits for a request to end."""
    retentions = [table.retention for table in slice_.tables.values()]
    retentions += (external.retention for external in slice_.externals.values())
    return has_final_state(slice_) or any(retentions)


def _get_sources(slice_: Slice, operation: Operation) -> TopicSources:
    return slice_.topic_sources.get(operation.topic or "", TopicSources())


def _resolve_transitions(
    slice_: Slice, facts: _Facts, operation: Operation, semantics: Semantics
) -> tuple[Transitions, bool]:
    """Return the transitions, and whether a drop is final."""
    if operation.poll is not None:
        return Transitions(True, True, False, False), False
    delivery = resolve_delivery(facts, operation.name, semantics)
    path = ("operations", operation.name, "redelivery_after_drop")
    revives = resolve_fact(facts, path, semantics) == "possible"
    sources = _get_sources(slice_, operation)
    is_request = operation.kind == "request"
    is_checked = operation.name == slice_.goal.operation
    requirement = operation.requirements.get("recoverability")
    is_continued = operation.name in slice_.continuations and slice_.goal.level is not None
    level = (
        slice_.goal.level
        if is_checked
        else requirement.level
        if requirement and is_continued
        else None
    )
    # A composition takes an outside caller to retry, unless a declared fact lets it give up.
    is_resumed = level == "resumable" or (
        is_request
        and slice_.composition is not None
        and not (resolve_delivery(facts, operation.name, "must").drop and _observes_drops(slice_))
    )
    has_copies = (
        is_request
        or bool(sources.outboxes)
        or (semantics == "may" and sources.has_direct_publisher)
        or (is_checked and slice_.goal.property == "absorbs_duplicates")
    )
    # A workflow can be dropped only before its start, and is then like one that was never sent.
    ignores_early_drop = (is_checked and level == "atomic") or (is_request and level is None)
    can_drop = delivery.drop and not is_resumed
    can_drop = can_drop and not (ignores_early_drop and is_durable(operation, slice_.tables))
    can_redeliver_settled = delivery.redeliver_settled or has_copies
    transitions = Transitions(
        can_retry=delivery.retry or is_request or is_resumed,
        can_redeliver_running=delivery.redeliver or has_copies,
        can_redeliver_settled=can_redeliver_settled,
        can_drop=can_drop,
    )
    return transitions, can_drop and can_redeliver_settled and not (has_copies or revives)


def _resolve_sharing(facts: _Facts, first: Operation, second: Operation, is_may: bool) -> Condition:
    pools = [facts.get(("operations", operation.name, "pool")) for operation in (first, second)]
    routings = [
        facts.get(("operations", operation.name, "routing")) for operation in (first, second)
    ]
    if is_may and (None in pools or None in routings):
        return None
    if "round_robin" in routings or (None not in pools and pools[0] != pools[1]):
        return None
    match routings:
        case [None, _] | [_, None] | ["single_member", "single_member"]:
            return ()
        case [KeyFields() as own, KeyFields() as other]:
            topics = {remove_type_suffixes(each.topic or "") for each in (first, second)}
            is_same_source = len(topics) == 1 and first.poll == second.poll
            has_two_groups = first.name != second.name and (
                own.is_per_operation or other.is_per_operation
            )
            if is_same_source and not has_two_groups and len(own.key) == len(other.key):
                return tuple(zip(own.key, other.key, strict=True))
    return None


def _resolve_topic_order(facts: _Facts, operation: Operation, semantics: Semantics) -> Ordering:
    """Return the ordering of inputs that reach the topic in the order of their indexes."""
    path = ("operations", operation.name, "after_failure")
    blocks = resolve_fact(facts, path, semantics) == "block"
    if operation.topic is None:
        return Ordering(None, blocks)
    order = resolve_fact(facts, ("topics", operation.topic, "ordering"), semantics)
    if semantics == "may" and find_nullable_field(operation, order):
        return Ordering(None, blocks)
    if isinstance(order, KeyFields):
        return Ordering(tuple((field, field) for field in order.key), blocks)
    return Ordering(() if order == "total" else None, blocks)


def _resolve_production_order(
    slice_: Slice, facts: _Facts, operation: Operation, semantics: Semantics
) -> Ordering:
    """Return the ordering of the topic, or none if messages can reach it in another order."""
    ordering = _resolve_topic_order(facts, operation, semantics)
    if operation.topic is None or slice_.goal.order == "published":
        return ordering
    if _preserves_publish_order(facts, operation.topic, _get_sources(slice_, operation), semantics):
        return ordering
    return ordering._replace(condition=None)


def _preserves_publish_order(
    facts: _Facts, topic: str, sources: TopicSources, semantics: Semantics
) -> bool:
    """Return whether messages reach `topic` in the order of production.

    Without `publish_order`, the outboxes decide. Without a source, only must keeps the order.
    May does not trust `preserved` if one source can overtake another.
    """
    declared = facts.get(("topics", topic, "publish_order"))
    if declared is not None:
        return declared == "preserved" and not (semantics == "may" and sources.can_overtake)
    orders = [
        resolve_fact(facts, ("outboxes", name, "ordering"), semantics) for name in sources.outboxes
    ]
    is_implied = len(orders) == 1 and not sources.has_direct_publisher
    return "none" not in orders and (is_implied or semantics == "must")


def evaluate_condition(condition: Condition, first: ScenarioInput, second: ScenarioInput) -> bool:
    return condition is not None and all(
        convert_sample(first.fields[left]) == convert_sample(second.fields[right])
        for left, right in condition
    )


def build_runtime_table(
    resolved: dict[str, OperationRuntime], inputs: Sequence[ScenarioInput], concurrency: int
) -> tuple[InputRuntime, ...]:
    """Return the facts of each input. `concurrency` is the bound on running attempts."""
    runtimes = [resolved[scenario_input.operation] for scenario_input in inputs]
    limits = [runtime.member_limit or concurrency for runtime in runtimes]

    def find_earlier_inputs(later: int, ordering: Ordering) -> frozenset[int]:
        return frozenset(
            index
            for index in range(later)
            if inputs[index].operation == inputs[later].operation
            and evaluate_condition(ordering.condition, inputs[index], inputs[later])
        )

    table = []
    for index, runtime in enumerate(runtimes):
        member_inputs = frozenset(
            other_index
            for other_index, other in enumerate(inputs)
            if evaluate_condition(runtime.shares_member[other.operation], inputs[index], other)
        )
        can_block = any(limits[other_index] < concurrency for other_index in member_inputs)
        table.append(
            InputRuntime(
                transitions=runtime.transitions,
                is_drop_final=runtime.is_drop_final,
                member_limit=runtime.member_limit,
                member_inputs=member_inputs,
                can_become_stale=runtime.has_overlapping_handoff and can_block,
                earlier_inputs=find_earlier_inputs(index, runtime.ordering),
                blocks_after_failure=runtime.ordering.blocks_after_failure,
                awaited_inputs=find_earlier_inputs(index, runtime.waiting),
                waits_after_failure=runtime.waiting.blocks_after_failure,
            )
        )
    return tuple(table)
