"""Decides the part of a premise that needs no search, for the operations of one service."""

import functools
from collections.abc import Iterator

from retrycheck.analysis.footprints import Channel, can_reach_end, get_input_channel
from retrycheck.analysis.locks import describe_lock, needs_lock
from retrycheck.analysis.value_sets import NO_VALUE, NULL_VALUE, ResultField, ValueSet
from retrycheck.lints.recorded_misses import iter_deciding_callees, iter_recorded_callees
from retrycheck.model.declarations import Message, Operation
from retrycheck.model.expressions import Constant, Expression, Fresh, InputField
from retrycheck.model.lists import get_list_type
from retrycheck.model.steps import (
    Call,
    Lock,
    Publish,
    Return,
    iter_steps,
)
from retrycheck.premises.contexts import ServiceContext
from retrycheck.premises.premises import Premise, create_identity_premises, get_premise
from retrycheck.premises.resolved_keys import get_resolved_profile
from retrycheck.premises.sent_sequences import explain_repeated_sequence
from retrycheck.premises.sent_values import (
    SentField,
    ServiceValues,
    compute_sent_values,
    get_plain_values,
    list_influencing_operations,
)
from retrycheck.relations.collisions import UNKNOWN_PARTNER, IdentityCollision
from retrycheck.relations.forwarding import is_field_implied
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.sequence_scopes import find_uncovered_column, iter_sequence_scopes
from retrycheck.relations.skipped_work import SkippedWork, can_do_work
from retrycheck.relations.work_limit import WORK_LIMIT_REASON
from retrycheck.schema.facts import Fact, FactPath, FactValue
from retrycheck.schema.goals import FindingKey, Goal
from retrycheck.schema.verdicts import Assumption, UnknownCause
from retrycheck.slices.assumptions import ASSUMPTIONS
from retrycheck.slices.blockers import Blocker
from retrycheck.slices.values import Hazard


class StaticPremises:
    def __init__(self, profile: ServiceProfile, context: ServiceContext) -> None:
        self._profile = profile
        self._context = context
        self._hazards: dict[tuple[str, str, str], Hazard] = {
            (h.operation, h.kind, h.target): h for h in context.hazards
        }
        self._values: dict[tuple[str, ...], ServiceValues] = {}

    def _analyze_values(self, operation: str) -> ServiceValues:
        names = list_influencing_operations(self._profile, operation)
        if names not in self._values:
            self._values[names] = compute_sent_values(self._profile, self._context, names)
        return self._values[names]

    @functools.cached_property
    def _uses_callee_values(self) -> bool:
        return any(footprint.callee_values for footprint in self._profile.footprints.values())

    def collect_goal_premises(self, goal: Goal) -> frozenset[Premise]:
        """Return the premises of `goal` that follow from more than its slice."""
        channel = self._profile.footprints[goal.operation].input_channel
        premises = set[Premise]()
        for hazard in self._context.hazards:
            if hazard.operation == goal.operation and hazard.concerns_property(goal.property):
                premises.add(get_premise(hazard.kind, channel, hazard.target, goal.operation))
                for name in () if hazard.reason else hazard.obligations:
                    premises.add(get_premise("meets_intent", channel, name, goal.operation))
        if goal.property in ("result_replay", "recoverability"):
            is_replay = goal.property == "result_replay"
            iter_callees = iter_recorded_callees if is_replay else iter_deciding_callees
            callees = iter_callees(self._profile, goal.operation)
            premises.update(get_premise("result_replay", Channel(n, False)) for n in callees)
        if goal.property == "recoverability":
            premises.update(p for p in self._context.merged_sends if p.subject == goal.operation)
            operation = self._profile.service.operations[goal.operation]
            effect_fields = self._context.effect_fields.get(goal.operation, ())
            premises |= create_identity_premises(operation, effect_fields)
        for name in (goal.operation, *goal.joined) if self._uses_callee_values else ():
            premises.update(map(get_result_premise, self._analyze_values(name).key_results[name]))
        for name in (goal.operation, *goal.joined):
            source = self._profile.footprints[name].input_channel
            premises.update(
                get_premise("counts_by", source, scope.field, " ".join(sorted(scope.others)))
                for scope in iter_sequence_scopes(self._profile, name, self._context.get_message)
                if scope.is_key or goal.property == "ordering"
            )
        return frozenset(premises)

    def needs_check(self, premise: Premise, operation: str) -> bool:
        if premise.kind != "keeps_identity":
            return True
        sends = self._profile.footprints[operation].sends[premise.channel]
        return not is_field_implied(
            sends, self._context.get_message(premise.channel), premise.field
        )

    def find_blocker(self, premise: Premise, operation: str) -> Blocker | None:
        key = FindingKey(premise.kind.replace("_", "-"), f"{premise.channel.name} {premise.field}")
        missing_facts: tuple[FactPath, ...] = ()
        cause: UnknownCause = "dependency"
        if hazard := self._hazards.get((operation, premise.kind, premise.field)):
            reason: str | None = hazard.reason
            cause = hazard.cause
            key, missing_facts = FindingKey(key.kind, hazard.target), hazard.missing_facts
        else:
            reason = self._find_reason(premise, operation)
            cause = "limit" if reason == WORK_LIMIT_REASON else cause
        if not reason:
            return None
        if premise.kind == "retries_within" and self._get_window(operation) is None:
            missing_facts = (("operations", operation, "retry_window"),)
        goal_id = f"{operation}/{premise.kind}"
        edits = hazard.edits if hazard else ()
        return Blocker(goal_id, "unknown", cause, reason, missing_facts, (key,), edits=edits)

    def list_facts(self, premise: Premise, operation: str) -> tuple[Fact, ...]:
        """Return the facts that `operation` needs, as a member of `premise`."""
        if hazard := self._hazards.get((operation, premise.kind, premise.field)):
            return hazard.consumed_facts
        window = self._get_window(operation) if premise.kind == "retries_within" else None
        if window is not None and self._list_repeatable_sends(operation, premise.channel):
            return (Fact(("operations", operation, "retry_window"), window),)
        return ()

    def list_assumptions(self, premise: Premise) -> list[Assumption]:
        """Return what `premise` takes for granted even if no check is among its members."""
        return [ASSUMPTIONS["distinct-identities"]] if premise.kind == "keeps_identity" else []

    def iter_premises(self, premise: Premise, operation: str) -> Iterator[Premise]:
        """Yield the premises that `operation` needs in turn, as a member of `premise`."""
        if premise.kind == "keeps_type":
            for channel, field in self._get_values(premise, operation).fields:
                yield get_premise("keeps_type", channel, field)
        elif premise.kind == "counts_by":
            yield from self._iter_forwarded_scopes(premise, operation)
        elif premise.kind in ("sends_value", "returns_value"):
            values = self._get_values(premise, operation)
            fields = values.fields - self._optional_fields if values.fields else ()
            yield from (get_premise("sends_value", *field) for field in fields)
            yield from map(get_result_premise, values.results)
        elif premise.kind == "avoids_lock":
            for channel in self._profile.footprints[operation].sends:
                if not channel.is_topic:
                    yield get_premise(premise.kind, channel, premise.field, premise.subject)
        elif premise.kind in ("answers_finally", "avoids_late_work"):
            for channel, steps in self._profile.footprints[operation].sends.items():
                if not channel.is_topic and not all(step.bookkeeping for step in steps):
                    yield get_premise(premise.kind, channel)
        elif premise.kind == "retries_within":
            sender = self._profile.service.operations[operation]
            for fact in self.list_facts(premise, operation):
                if sender.kind != "poller" and isinstance(fact.value, int):
                    yield get_premise(premise.kind, get_input_channel(sender), str(fact.value))

    def _iter_forwarded_scopes(self, premise: Premise, operation: str) -> Iterator[Premise]:
        """A stored `sequence` of another operation is taken to keep the names of its scope."""
        footprint, names = self._profile.footprints[operation], premise.subject.split()
        flow = self._profile.get_data_flow(operation)
        for channel, field in self._get_values(premise, operation).fields:
            for send in footprint.sends[premise.channel]:
                forwarded = flow.collect_fields(send.values[n] for n in names if n in send.values)
                scope = sorted(forwarded) if channel == footprint.input_channel else names
                yield get_premise("counts_by", channel, field, " ".join(scope))

    def _explain_narrow_counter(self, premise: Premise, operation: str) -> str | None:
        for table in sorted(self._get_values(premise, operation).counter_tables):
            for send in self._profile.footprints[operation].sends[premise.channel]:
                scope = premise.subject.split()
                if column := find_uncovered_column(self._profile, operation, send, table, scope):
                    return (
                        f"It counts {premise.field} for each {column} of {table}, so the values of "
                        f"two rows can be equal or out of order. Send {column}, and put it into "
                        "each key under which a receiver uses or compares that field."
                    )
        return None

    def _explain_late_publish(self, premise: Premise, operation: str) -> str | None:
        """An outbox keeps the order of commits, so the counter's row must be locked until then."""
        if (
            self._context.facts.get(("topics", premise.channel.name, "publish_order"))
            == "preserved"
        ):
            return None
        flow = self._profile.get_data_flow(operation)
        for table in sorted(self._get_values(premise, operation).counter_tables):
            locks = [s for s in flow.steps if describe_lock(s) and getattr(s, "table", "") == table]
            for send in self._profile.footprints[operation].sends[premise.channel]:
                is_literal = isinstance(flow.resolve_binding(send.values[premise.field]), Constant)
                if not (is_literal or any(flow.share_transaction(lock, send) for lock in locks)):
                    return (
                        f"It publishes {premise.field} outside the transaction that advances its "
                        f"counter in {table}, so a greater value can be published first. Publish "
                        "through the `outbox` in that transaction."
                    )
        return None

    def _get_window(self, operation: str) -> FactValue | None:
        return self._context.facts.get(("operations", operation, "retry_window"))

    def _list_repeatable_sends(self, operation: str, channel: Channel) -> list[Publish | Call]:
        """An outbox publish that depends on a table statement is taken to happen once."""
        identity = self._context.get_message(channel).identity
        flow = self._profile.get_data_flow(operation)
        return [
            step
            for step in self._profile.footprints[operation].sends[channel]
            if not any(isinstance(step.values[name], Fresh) for name in identity)
            and not (isinstance(step, Publish) and step.outbox and flow.is_claimed(step))
        ]

    def _explain_long_window(self, premise: Premise, operation: str) -> str | None:
        channel, window = premise.channel, self._get_window(operation)
        sends = self._list_repeatable_sends(operation, channel)
        flow, sender = (
            self._profile.get_data_flow(operation),
            self._profile.service.operations[operation],
        )
        for step in sends if sender.poll is None else ():
            parts = (step.values[name] for name in self._context.get_message(channel).identity)
            if not flow.is_claimed(step) and not flow.collect_fields(parts) >= {
                *sender.input.identity
            }:
                return (
                    f"Different inputs can send {channel.name} one identity, any time apart. Put "
                    "the input's identity into it, or send only if a guarded write matches."
                )
        # The window of a subscriber must also leave time for the attempts of the last copy.
        if not sends or (
            isinstance(window, int) and window + channel.is_topic <= int(premise.field)
        ):
            return None
        limit = f"for {window} s" if isinstance(window, int) else "without a limit"
        return (
            f"It can repeat its input of {channel.name} {limit}. Declare a `retry_window` for it, "
            "and include that in the receiver's."
        )

    def _get_returned_values(self, result: ResultField) -> ValueSet:
        """A value that no `return` names is opaque. One that only some name is `null` in others."""
        operation = self._profile.service.operations[result.operation]
        returns = [
            s for s in iter_steps(operation.steps) if isinstance(s, Return) and not s.rejected
        ]
        if not any(result.name in step.values for step in returns):
            return NO_VALUE
        is_omitted = (result.status == "ok" and can_reach_end(operation.steps)) or any(
            step.status == result.status and result.name not in step.values for step in returns
        )
        return (
            NULL_VALUE
            if is_omitted
            else self._analyze_values(result.operation).returned.get(result, NO_VALUE)
        )

    @functools.cached_property
    def _optional_fields(self) -> set[tuple[Channel, str]]:
        """The analysis of values admits `null` in these, so it rests on no sender of them."""
        optional: set[tuple[Channel, str]] = set()
        required: set[tuple[Channel, str]] = set()
        for operation in self._profile.service.operations.values():
            for name, type_ in operation.input.fields.items():
                is_optional = type_.optional and operation.poll is None
                (optional if is_optional else required).add((get_input_channel(operation), name))
        return optional - required

    def _get_values(self, premise: Premise, operation: str) -> ValueSet:
        if premise.kind == "returns_value":
            return self._get_returned_values(ResultField(operation, premise.subject, premise.field))
        steps = self._profile.footprints[operation].sends[premise.channel]
        values = get_plain_values(
            self._profile, operation, (s.values[premise.field] for s in steps)
        )
        if values is not None:
            type_ = self._context.get_message(premise.channel).fields[premise.field]
            is_sequence = all(
                _is_sequence(self._profile.service.operations[operation], s.values[premise.field])
                for s in steps
            )
            is_kept = values.is_within(type_) and (type_.kind != "sequence" or is_sequence)
            is_sufficient = {"keeps_type": is_kept, "counts_by": is_sequence}
            if is_sufficient.get(premise.kind, not values.can_be_null):
                return values
        return self._analyze_values(operation).sent.get(
            SentField(operation, premise.channel, premise.field), NO_VALUE
        )

    def _find_reason(self, premise: Premise, operation: str) -> str | None:
        channel, field, subject = premise.channel, premise.field, premise.subject
        if premise.kind in ("keeps_identity", "keeps_unique"):
            collision = IdentityCollision(operation, field, subject)
            other = self._context.identity_collisions.get((channel, collision))
            if other == UNKNOWN_PARTNER:
                return WORK_LIMIT_REASON
            if other:
                return (
                    f"It and {other} can send {channel.name} the same {subject or 'identity'} with "
                    f"different values of {field}. Add a field that tells the senders apart to the "
                    "identity, or give each message an identifier of its own. If the fields from "
                    "which that value comes never hold one value, give each its own "
                    "`{namespace: NAME}`, or `{namespace: messages}` if it identifies a message."
                )
        elif premise.kind == "sends_value" and self._get_values(premise, operation).can_be_null:
            return (
                f"It can send null in {field} to {channel.name}. Test the value before sending it, "
                "or declare the field `{optional: ...}` and handle null in the receivers."
            )
        elif premise.kind == "keeps_type":
            return self._explain_broken_list_key(premise, operation) or self._explain_broken_type(
                premise, operation
            )
        elif premise.kind == "returns_value" and self._get_values(premise, operation).can_be_null:
            return (
                f"It can return {subject} with null in {field}, or without it. Return another "
                "status in that case, and test the outcome before using the value."
            )
        elif premise.kind == "retries_within":
            return self._explain_long_window(premise, operation)
        elif premise.kind == "keeps_order":
            return self._explain_late_publish(premise, operation)
        elif premise.kind == "counts_by":
            return self._explain_narrow_counter(premise, operation)
        elif premise.kind == "answers_finally":
            if any(
                SkippedWork(profile, operation, self._context.externals).find_deferrable_step()
                for profile in {self._profile, get_resolved_profile(self._profile)}
            ):
                return (
                    "It can return without its work, and do that work for a repeat of the request, "
                    "after later requests. Commit an inbox row with every answer, and work only if "
                    "that row is new."
                )
        elif premise.kind == "avoids_late_work":
            if any(
                can_do_work(step, self._context.externals)
                and not (isinstance(step, Call) and step.calls_operation)
                for step in self._profile.footprints[operation].steps
            ):
                return (
                    "It can apply a request after its caller has timed out or crashed, and has "
                    "gone on to another input. Let the caller retry each input until it is "
                    "answered (an ordered topic, `after_failure: block`, and a `delivery` without "
                    "drops), or move the lock or version guard, and the requirement, to the callee."
                )
        elif premise.kind == "avoids_lock" and subject == self._profile.service.name:
            for step in self._profile.footprints[operation].steps:
                if needs_lock(step, field):
                    holder = "lock" if isinstance(step, Lock) else "transaction"
                    return (
                        f"It needs {field}, which its caller holds until it returns. Move the call "
                        f"out of the caller's {holder}."
                    )
        return None

    def _explain_broken_list_key(self, premise: Premise, operation: str) -> str | None:
        """A list is sent whole, so the premise on its length also stands for its `key`."""
        name = premise.field.removesuffix(".length")
        message = self._context.get_message(premise.channel)
        if name not in message.lists or not (received_key := _collect_key_members(message, name)):
            return None
        source = self._profile.service.operations[operation].input
        for step in self._profile.footprints[operation].sends[premise.channel]:
            length = step.values[premise.field]
            assert isinstance(length, InputField)
            sent_name = length.name.removesuffix(".length")
            members = get_list_type(source, sent_name).members
            kinds = [members[member].kind for member in received_key & members.keys()]
            sent_key = _collect_key_members(source, sent_name)
            if "unique" not in kinds and not (sent_key and sent_key <= received_key):
                return (
                    f"Two elements of its {name} can have the same `key`. Declare that `key` for "
                    "the list that it comes from, or remove it and handle equal elements."
                )
        return None

    def _explain_broken_type(self, premise: Premise, operation: str) -> str | None:
        values = self._get_values(premise, operation)
        type_ = self._context.get_message(premise.channel).fields[premise.field]
        if type_.kind == "sequence" and values.has_other_source:
            return (
                f"Its {premise.field} comes from neither a `sequence` nor a counter. Count it in a "
                "column, or declare the field `int`."
            )
        if type_.kind == "sequence" and (
            reason := explain_repeated_sequence(
                self._profile,
                operation,
                self._profile.footprints[operation].sends[premise.channel],
                self._context.get_message(premise.channel),
                premise.field,
            )
        ):
            return reason
        if not values.is_within(type_):
            return (
                f"Its {premise.field} can lie outside the declared range. Test the value before "
                "sending it, narrow the type that it comes from, or widen the range."
            )
        return None


def get_result_premise(result: ResultField) -> Premise:
    channel = Channel(result.operation, is_topic=False)
    return get_premise("returns_value", channel, result.name, result.status)


def _collect_key_members(message: Message, list_name: str) -> set[str]:
    members, key = get_list_type(message, list_name)
    return {member for position, member in enumerate(members) if position in key}


def _is_sequence(operation: Operation, value: Expression) -> bool:
    return isinstance(value, InputField) and operation.input.fields[value.name].kind == "sequence"
