"""Dependencies between operations.

A check depends on *premises*, such as "every subscriber of orders absorbs duplicates". A premise
names a channel and not its operations, so a local result stays valid when subscribers come and go.

Cyclic dependencies are resolved by a greatest fixpoint.

A sender *keeps identity* for a field if it never sends two messages that have equal identity and
differ in that field. That is searched with the sender's peers, unless the expressions show it.

The sender's own senders must keep identity for the fields that it forwards. If every send computes
the field by one expression of input fields and literals, these are the fields of that expression
that it does not copy into the identity. With `fresh()` in the identity there are none. Otherwise
they are all fields that the sender reads.

Two senders whose identities overlap must agree on the field. They do if both send the same literal,
or the same part of the identity, or the same function of one message whose whole identity they
forward.

They must also agree if two routes give them one identity. A route that leads back to its own topic
under the identity of its input must leave the field as it is.
"""

import functools
from collections.abc import Iterable, Iterator
from typing import Literal, assert_never, get_args

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import (
    Channel,
    Footprint,
    get_input_channel,
    get_output_channel,
    is_send,
)
from retrycheck.analysis.locks import needs_lock
from retrycheck.analysis.nullability import collect_nullable_fields
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Call, If, Publish, iter_steps
from retrycheck.relations.collisions import list_unique_fields
from retrycheck.relations.forwarding import collect_forwarded_fields
from retrycheck.schema.facts import Fact, KeyFields
from retrycheck.schema.goals import Goal, StepReference
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Value
from retrycheck.slices.facts import is_replay_path
from retrycheck.slices.merged_sends import get_origin_name
from retrycheck.slices.slices import Slice
from retrycheck.slices.values import HazardKind

SenderKind = Literal[
    "keeps_identity",
    "keeps_unique",
    "keeps_type",
    "sends_value",
    "keeps_order",
    "retries_within",
    "counts_by",
]
ReceiverKind = Literal[
    "absorbs_duplicates",
    "result_replay",
    "resumable",
    "atomic",
    "avoids_lock",
    "returns_value",
    "answers_finally",
    "avoids_late_work",
]
# The only member of such a premise is its `subject`.
SubjectKind = Literal["invariants", "separates_inputs", "meets_intent", "resolves_keys", HazardKind]
PremiseKind = SenderKind | ReceiverKind | SubjectKind

_SENDER_KINDS = frozenset(get_args(SenderKind))
_SUBJECT_KINDS = frozenset(get_args(SubjectKind))
_NEEDS_ABSORBED_REPEATS = ("idempotency", "absorbs_duplicates", "ordering")


class Premise(Value, frozen=True, order=True, cache_hash=True):
    """Every sender on `channel`, or every receiver, has `kind`.

    | `kind` | `subject` | `field` |
    |---|---|---|
    | `keeps_identity` | | agrees between messages of equal identity |
    | `keeps_unique` | a `unique` field | an identity field that agrees if `subject` does |
    | `keeps_type` | | has values within its range, or those of a `sequence` |
    | `sends_value` | | is not `null` |
    | `keeps_order` | the topic's ordering key, joined by spaces | a `sequence`, sent in order |
    | `counts_by` | fields, joined by spaces | a `sequence`, whose counter these determine |
    | `retries_within` | | the seconds within which all repeats of one input are sent |
    | `returns_value` | a status | a value of the result, which is not `null` |
    | `excludes_null` | a subscriber | a field in a key, which no subscriber tests for `null` |
    | `separates_inputs` | a sender | a field of its input, which the sent identity determines |
    | `ends_calls`, `orders_locks` | a sender | a receiver, which leads to no cycle |
    | `publishes_late` | a publisher | a topic, whose subscribers find its rows |
    | `repeats_test` | a reader | the target of work that depends on the read |
    | `avoids_lock` | the service of a caller | a lock that the caller holds |
    | `separates_keys` | a subscriber | an external, whose keys no other service sends |
    | `owns_keys` | a caller | an `overwrite` external, whose keys no other service sends |
    | `keeps_values` | a caller | a target, for which a retry reads the same values |
    | `owns_marks` | a receiver | a target, whose work no wrong mark or fault of a callee skips |
    | `records_result` | a request | a table, whose repeated write leaves the result as it is |
    | `undoes_own_work` | a caller | a compensating callee, which tests for the forward call |
    | `stops_late_call` | a caller | a target, which applies no call after its compensation |
    | `keeps_keys` | an operation | a target, whose work stays deduplicated for a late repeat |
    | `keeps_tombstone` | an operation | a table, whose rows outlast the inputs that they stop |
    | `arrives_in_order` | a request, whose callers exclude early inputs | the same |
    | `joins_senders` | an operation with `serialization` | a target, whose senders have its key |
    | `works_once` | a sender | a target, on which all routes of one input have one key |
    | `commits_first` | a caller | a callee, which needs no row that the caller commits later |
    | `reads_writes` | a reader | a table or a callee, whose lag changes none of its work |
    | `asks_in_order` | a subscriber | a callee, whose answer no awaited write changes |
    | `shares_job_key` | a sender | a target, to which each poller and each resend sends its key |
    | `scopes_sequence` | a receiver | a `sequence`, which no key has without the whole identity |
    | `is_analyzed` | an operation, whose analysis of hazards raises no error | the same |
    | `runs_as_modelled` | an operation | a target, on which the real steps do what the checked do |
    | `follows_success` | an operation | the target of work after a call of an operation |
    | `has_one_effect`, `keys_effects`, `handles_expiry` | an operation | a step's target |
    | `orders_writes`, `finds_row`, `orders_job` | an operation | a step's target |
    | `meets_intent` | an operation | a proven obligation that settles one of its hazards |
    | `resolves_keys` | an operation | a property, which also holds with looked-up keys resolved |
    | `invariants` | a writer of a table with an `invariant` | |
    """

    kind: PremiseKind
    channel: Channel
    subject: str = ""
    field: str = ""

    @property
    def concerns_senders(self) -> bool:
        return self.kind in _SENDER_KINDS

    @property
    def concerns_subject(self) -> bool:
        return self.kind in _SUBJECT_KINDS


@functools.lru_cache(maxsize=2**18)
def get_premise(kind: PremiseKind, channel: Channel, field: str = "", subject: str = "") -> Premise:
    """Return a shared instance, which the tables of the fixpoint then find by identity."""
    return Premise(kind, channel, subject, field)


def create_premise_goal(premise: Premise, operation: Operation) -> Goal | None:
    """Return the goal that `premise` sets for one of its operations, if it needs a check."""
    name, identity = operation.name, operation.input.identity
    match premise.kind:
        case "keeps_identity" | "keeps_unique" | "separates_inputs":
            is_origin = premise.kind == "separates_inputs"
            return Goal(
                name,
                "keeps_identity",
                identity,
                target=premise.channel.name,
                field=get_origin_name(premise.field) if is_origin else premise.field,
                targets_callee=not premise.channel.is_topic,
            )
        case "resumable" | "atomic":
            return Goal(name, "recoverability", identity, level=premise.kind)
        case "absorbs_duplicates" | "result_replay" | "invariants":
            return Goal(name, premise.kind, identity)
        case "has_one_effect" | "keys_effects" | "handles_expiry" | "follows_success":
            return None
        case "orders_writes" | "finds_row" | "orders_job" | "runs_as_modelled":
            return None
        case "keeps_order":
            return _create_order_goal(premise, operation)
        case "keeps_type" | "sends_value" | "retries_within" | "returns_value":
            return None
        case "excludes_null" | "publishes_late" | "answers_finally" | "avoids_late_work":
            return None
        case "avoids_lock" | "separates_keys" | "ends_calls" | "orders_locks" | "repeats_test":
            return None
        case "undoes_own_work" | "keeps_tombstone" | "works_once" | "records_result":
            return None
        case "stops_late_call" | "keeps_keys":
            return None
        case "keeps_values" | "owns_marks" | "arrives_in_order" | "joins_senders":
            return None
        case "counts_by" | "owns_keys" | "commits_first" | "shares_job_key" | "scopes_sequence":
            return None
        case "reads_writes" | "is_analyzed" | "asks_in_order" | "meets_intent" | "resolves_keys":
            return None
        case _:
            assert_never(premise.kind)


def _create_order_goal(premise: Premise, operation: Operation) -> Goal | None:
    """A sender that forwards a `sequence` must handle its inputs in order, by the topic's key."""
    flow = DataFlow(operation)
    sends = [s for s in flow.steps if is_send(s) and get_output_channel(s) == premise.channel]
    fields = flow.collect_fields(step.values[premise.field] for step in sends)
    if not any(operation.input.fields[name].kind == "sequence" for name in fields):
        return None
    key = []
    for name in premise.subject.split():
        first, *others = {flow.resolve_value(step.values[name]) for step in sends}
        if isinstance(first, InputField) and not others:
            key.append(first.name)
    return Goal(operation.name, "ordering", tuple(dict.fromkeys(key)))


def describe_premise(premise: Premise, fields: Iterable[str] = ()) -> str:
    """Word `premise` as a clause, for `fields` instead of its own field if any are given."""
    name, is_topic = premise.channel.name, premise.channel.is_topic
    senders = f"every {'publisher' if is_topic else 'caller'} of {name}"
    names = ", ".join(fields) or premise.field
    match premise.kind:
        case "keeps_identity":
            return f"{senders} keeps identity for {names}"
        case "keeps_unique":
            return f"{senders} keeps {premise.subject} unique"
        case "keeps_type":
            return f"{senders} keeps the type of {names}"
        case "sends_value":
            return f"{senders} sends no null in {names}"
        case "keeps_order":
            return f"{senders} forwards {names} in order"
        case "counts_by":
            scope = premise.subject.replace(" ", ", ")
            return f"{senders} counts {names} " + (f"per {scope}" if scope else "in one row")
        case "resolves_keys":
            return f"its {names} also holds with the key of a row in place of each key read from it"
        case "meets_intent":
            return f"the declared intent holds: {names}"
        case "has_one_effect":
            return f"its work on {names} is no second effect"
        case "follows_success":
            return f"its work on {names} follows no failure that a callee ignores"
        case "keys_effects":
            return f"each effect at {names} has a key of its own"
        case "handles_expiry":
            return f"it handles a row of {names} that has expired"
        case "orders_writes":
            return f"its work on {names} takes effect in its senders' order"
        case "finds_row":
            return f"it sends to {names} only if its row exists"
        case "orders_job":
            return f"its job of {names} keeps the order"
        case "scopes_sequence":
            return f"each key with {names} tells its inputs apart"
        case "is_analyzed":
            return "its steps have no hazard"
        case "runs_as_modelled":
            return f"its steps on {names} run as they are modelled"
        case "asks_in_order":
            return f"its query of {names} follows the write that it asks for"
        case "owns_keys":
            return f"no other service overwrites its keys of {names}"
        case "keeps_values":
            return f"a retry has the same values for {names}"
        case "undoes_own_work":
            return f"{names} undoes only a call that was applied"
        case "stops_late_call":
            return f"{names} applies no call after its compensation"
        case "keeps_keys":
            return f"a late repeat of its work on {names} is recognized"
        case "keeps_tombstone":
            return f"its row of {names} outlasts each input that it stops"
        case "records_result":
            return f"a repeat of its write to {names} does not change the result that it records"
        case "owns_marks":
            return f"it skips its work on {names} only if that is done"
        case "arrives_in_order":
            return f"no caller of {names} has an early input"
        case "joins_senders":
            return f"each other sender to {names} has the fields of its key"
        case "works_once":
            return f"all routes of its input have one key on {names}"
        case "commits_first":
            return f"{names} needs no row that it commits after the call"
        case "reads_writes":
            return f"no lag of {names} changes its work"
        case "shares_job_key":
            return f"each operation that finishes its job sends {names} the same key"
        case "retries_within":
            return f"{senders} repeats an input for at most {names} s"
        case "returns_value":
            return f"{name} returns no null in {names} with the status {premise.subject}"
        case "excludes_null":
            return f"no message of {name} has null in {names}"
        case "separates_inputs":
            return (
                f"the identity that it sends to {name} differs whenever its {names} does (put that "
                "into the identity, or give `idempotency` the `key` of the inputs that are one)"
            )
        case "ends_calls":
            return f"what it sends to {names} starts no endless cycle"
        case "publishes_late":
            return f"no subscriber of {names} overtakes its commit"
        case "orders_locks":
            return f"its calls of {names} close no cycle of waits for locks"
        case "repeats_test":
            return f"its work on {names} rests on no outdated value"
        case "absorbs_duplicates":
            return f"{f'every subscriber of {name}' if is_topic else name} absorbs duplicates"
        case "answers_finally":
            return f"{name} does no work for a request that it has answered"
        case "avoids_late_work":
            return f"{name} does no work after its caller has timed out or crashed"
        case "result_replay":
            return f"{name} replays its result"
        case "resumable":
            return f"{name} is resumable"
        case "atomic":
            return f"{name} is atomic even if its caller gives up"
        case "avoids_lock":
            return f"{name} does not wait for {names} in {premise.subject}"
        case "invariants":
            return f"{premise.subject} keeps the invariants of its tables"
        case "separates_keys":
            return f"no other service sends {names} the same key"
        case _:
            assert_never(premise.kind)


def list_monitored_operations(slice_: Slice) -> list[Operation]:
    joined = slice_.goal.joined
    return [slice_.operation, *(peer for peer in slice_.peers if peer.name in joined)]


def collect_static_premises(slice_: Slice, footprints: dict[str, Footprint]) -> set[Premise]:
    """Return the premises of a slice that depend neither on its proof nor on another check.

    `footprints` has every operation of the service.
    """
    goal, premises = slice_.goal, set[Premise]()
    if goal.property == "keeps_identity":
        fields = collect_forwarded_fields(slice_, footprints[goal.operation])
        if not fields:
            return premises
        premises |= create_identity_premises(slice_.operation, fields)
    else:
        for operation in list_monitored_operations(slice_):
            fields = footprints[operation.name].read_fields.union(goal.key)
            premises |= create_identity_premises(operation, operation.input.fields.keys() & fields)
    for operation in (slice_.operation, *slice_.peers):
        premises.update(_iter_type_premises(operation, footprints[operation.name], goal.key))
    if goal.property == "invariants":
        premises |= collect_invariant_premises(slice_, footprints)
    if goal.property == "recoverability":
        premises.update(iter_lock_premises(slice_.operation, footprints))
        premises.update(_iter_continuation_premises(slice_))
    return premises


def is_type_constrained(type_: FieldType) -> bool:
    """Tell whether a sender can break `type_` although the model is well typed."""
    has_range = type_.minimum is not None or type_.maximum is not None
    return has_range or type_.kind in ("sequence", "list")


def _iter_type_premises(
    operation: Operation, footprint: Footprint, key: tuple[str, ...]
) -> Iterator[Premise]:
    if operation.kind == "poller":
        return
    channel, message, read_fields = footprint.input_channel, operation.input, footprint.read_fields
    for field in read_fields - collect_nullable_fields(operation, footprint.null_tested_fields):
        yield get_premise("sends_value", channel, field)
    for field in read_fields:
        if is_type_constrained(message.fields[field]):
            yield get_premise("keeps_type", channel, field)
    for name in list_unique_fields(message):
        for field in message.identity if name in read_fields or name in key else ():
            if field != name:
                yield get_premise("keeps_unique", channel, field, name)


def _iter_continuation_premises(slice_: Slice) -> Iterator[Premise]:
    """A continuation's own recoverability decides whether its callees must also be `atomic`."""
    for peer in slice_.peers:
        if peer.name in slice_.continuations and "recoverability" not in peer.opt_outs:
            for step in iter_steps(peer.steps):
                if isinstance(step, Call) and step.calls_operation and not step.bookkeeping:
                    yield get_premise("resumable", get_output_channel(step))


def iter_lock_premises(operation: Operation, footprints: dict[str, Footprint]) -> Iterator[Premise]:
    for call, lock in footprints[operation.name].locked_calls:
        requests = (footprint for footprint in footprints.values() if footprint.is_request)
        if any(needs_lock(step, lock) for request in requests for step in request.steps):
            channel = get_output_channel(call)
            yield get_premise("avoids_lock", channel, lock, get_service_name(operation.name))


def collect_routing_premises(slice_: Slice, consumed_facts: Iterable[Fact]) -> set[Premise]:
    """Return the premises under which duplicates of an input have equal routing keys."""
    routing_keys = {
        fact.path[1]: fact.value.key
        for fact in consumed_facts
        if fact.path[2] == "routing" and isinstance(fact.value, KeyFields)
    }
    if not routing_keys:
        return set()
    return {
        premise
        for operation in list_monitored_operations(slice_)
        for premise in create_identity_premises(operation, routing_keys.get(operation.name, ()))
    }


def iter_timing_premises(slice_: Slice, consumed_facts: Iterable[Fact]) -> Iterator[Premise]:
    """Yield the premises under which no sender contradicts a `retry_window` or an `ordering`."""
    for fact in consumed_facts:
        section, name, attribute = fact.path
        if attribute == "retry_window" and isinstance(fact.value, int):
            operation = next(o for o in (slice_.operation, *slice_.peers) if o.name == name)
            if operation.kind != "poller":
                yield get_premise("retries_within", get_input_channel(operation), str(fact.value))
        elif (section, attribute) == ("topics", "ordering") and fact.value != "none":
            key = " ".join(fact.value.key) if isinstance(fact.value, KeyFields) else ""
            for operation in list_monitored_operations(slice_):
                for field in _list_ordered_fields(slice_.goal, operation, name):
                    yield get_premise("keeps_order", get_input_channel(operation), field, key)


def _list_ordered_fields(goal: Goal, operation: Operation, topic: str) -> list[str]:
    """Return the `sequence` fields that a proof can take to arrive in order."""
    fields = [name for name, type_ in operation.input.fields.items() if type_.kind == "sequence"]
    if operation.topic != topic or not fields:
        return []
    if (goal.property, goal.order) == ("ordering", "produced"):
        return fields
    return sorted(_collect_tested_fields(operation).intersection(fields))


@memoize_by_identity(4096)
def _collect_tested_fields(operation: Operation) -> frozenset[str]:
    flow = DataFlow(operation)
    conditions = (
        s.condition if isinstance(s, If) else getattr(s, "where", None) for s in flow.steps
    )
    return frozenset(flow.collect_fields(filter(None, conditions)))


def collect_invariant_premises(
    slice_: Slice, footprints: dict[str, Footprint]
) -> frozenset[Premise]:
    """Return the premises under which the initial rows of `slice_` meet their `invariant`."""
    tables = {name for name, table in slice_.tables.items() if table.invariant}
    if not tables:
        return frozenset()
    return frozenset(
        get_premise("invariants", footprint.input_channel, subject=name)
        for name, footprint in footprints.items()
        if footprint.written_tables & tables
        and (name, "invariants") != (slice_.goal.operation, slice_.goal.property)
    )


def collect_replay_premises(consumed_facts: Iterable[Fact]) -> set[Premise]:
    return {
        get_premise("result_replay", Channel(fact.path[1], is_topic=False))
        for fact in consumed_facts
        if is_replay_path(fact.path)
    }


def get_repeat_premise(slice_: Slice, repeat: StepReference) -> Premise:
    """Return the premise under which a repeat of the step is harmless."""
    return get_premise("absorbs_duplicates", get_output_channel(get_sending_step(slice_, repeat)))


def iter_final_answer_premises(
    slice_: Slice, repeats: Iterable[StepReference]
) -> Iterator[Premise]:
    """An idempotent callee can still do its work in a repeat, which is too late for `ordering`."""
    for repeat in repeats if slice_.goal.property == "ordering" else ():
        step = get_sending_step(slice_, repeat)
        has_successor = slice_.goal.joined or not {*slice_.operation.input.identity} <= {
            *slice_.goal.key
        }
        if isinstance(step, Call) and has_successor:
            yield get_premise("answers_finally", get_output_channel(step))


def filter_relevant_repeats(
    slice_: Slice, repeats: Iterable[StepReference]
) -> tuple[StepReference, ...]:
    """Return the repeats that add a premise, sorted."""
    return tuple(sorted(repeats)) if slice_.goal.property in _NEEDS_ABSORBED_REPEATS else ()


def get_sending_step(slice_: Slice, reference: StepReference) -> Publish | Call:
    """Return the publish or call of `reference`; raise `KeyError` if the slice has none."""
    for operation in (slice_.operation, *slice_.peers):
        for step in iter_steps(operation.steps) if operation.name == reference.operation else ():
            if step.index == reference.index and isinstance(step, Publish | Call):
                return step
    raise KeyError(reference)


def create_identity_premises(operation: Operation, fields: Iterable[str]) -> set[Premise]:
    if operation.kind == "poller":
        return set()
    channel, identity = get_input_channel(operation), operation.input.identity
    return {get_premise("keeps_identity", channel, f) for f in fields if f not in identity}
