"""Random fragments of a handler: validation, secondary writes, publishes and calls.

The fragments are correct in any combination, except that a version guard makes a late input lose
the amount of a fragment behind it. Secondary writes run in the deduplicated
transaction. Calls and direct publishes take their values from the input alone, so that a retry
repeats them exactly.
"""

import random
from dataclasses import dataclass, field
from typing import Any

from benchmarks.company.designs import (
    CompanyOptions,
    Handler,
    Service,
    Step,
    Topic,
    iter_fragment_steps,
)
from benchmarks.company.forwarding import (
    Forward,
    collect_colliding_targets,
    get_channel,
    get_forward_targets,
    iter_forwards,
)
from benchmarks.company.handlers import reads_current_row
from benchmarks.company.vocabulary import (
    EXTERNALS,
    EXTERNALS_WITHOUT_LATE_CALLS,
    KEYED_EXTERNALS,
    LOOKUP_EXTERNALS,
    NOTIFICATION_EXTERNALS,
)

MAX_CALL_DEPTH = 3
CALLEE_SAMPLE_SIZE = 12
# Of the publishes through an outbox. The others forward the identity of their input.
FRESH_IDENTITY_SHARE = 0.75
TANGLED_FRESH_IDENTITY_SHARE = 0.1


@dataclass(frozen=True)
class Callee:
    name: str
    handler: Handler
    statuses: tuple[str, ...]


@dataclass
class Catalog:
    """What a handler can use from other services, by the name of an identifier field.

    `forwards` has those of the services that are complete.
    """

    options: CompanyOptions
    topics: dict[str, list[Topic]] = field(default_factory=dict)
    callees: dict[str, list[Callee]] = field(default_factory=dict)
    forwards: list[Forward] = field(default_factory=list)


def _list_upstream_topics(service: Service, topic: str | None) -> set[str]:
    """Return the topics whose messages lead to `topic` within `service`. A publish would loop."""
    sources = {
        handler.topic
        for handler in service.handlers
        for step in iter_fragment_steps(handler)
        if handler.topic and topic and step.get("publish") == topic
    }
    return sources.union(*(_list_upstream_topics(service, source) for source in sources))


def choose_topic(topics: list[Topic], rng: random.Random) -> Topic:
    return rng.choices(topics, [topic.weight for topic in topics])[0]


class FragmentGenerator:
    """Generates the fragments of `handler`, which belongs to `service`."""

    def __init__(self, catalog: Catalog, service: Service, handler: Handler, rng: random.Random):
        self.catalog = catalog
        self.handler = handler
        self.rng = rng
        self.entity = handler.aggregate.entity
        self.identity = f"input.{handler.identity}"
        self.identifiers = [n for n in handler.fields if "_id" in n and n != handler.identity]
        # Two operations that forward their own identifiers to one receiver could collide.
        self.used_targets: set[str | None] = {
            target for other in service.handlers for target in get_forward_targets(other)
        }
        # Their subscribers use the handler's rows, and could get a message before its commit.
        self._overtaking_topics = {
            other.topic
            for other in service.handlers
            if other.aggregate is handler.aggregate and not service.is_legacy
        }
        self._shares_message = not service.is_legacy and any(
            other.topic and other.topic == handler.topic for other in service.handlers
        )
        self._channel = get_channel(service, handler)
        self._forwards = [*catalog.forwards, *iter_forwards(service, [*service.handlers, handler])]
        self.used_targets.add(handler.topic)
        if not service.is_legacy:
            self.used_targets.update(_list_upstream_topics(service, handler.topic))
        self.used_targets.update(
            step[kind]
            for step in iter_fragment_steps(handler)
            for kind in ("publish", "call", "insert", "delete")
            if kind in step
        )
        self.service_name = service.name
        self.is_legacy = service.is_legacy
        self._is_tangled = catalog.options.is_tangled
        self._avoids_collisions = not (self.is_legacy or self._is_tangled)
        self._key_prefix = [service.name] if service.has_key_prefix else []

    def build_provider_key(self, purpose: str) -> list[str]:
        """With the service's prefix, no other subscriber of the handler's topic sends this key."""
        return [*self._key_prefix, purpose, self.identity]

    def _collect_colliding_targets(self) -> set[str]:
        if not self._avoids_collisions:
            return set()
        return collect_colliding_targets(self._forwards, self._channel)

    def flip_coin(self, probability: float) -> bool:
        return self.rng.random() < probability

    def generate_prelude(self) -> list[Step]:
        handler = self.handler
        steps: list[Step] = []
        if handler.topic is None and handler.quantity and self.flip_coin(0.25):
            reply = {"return": "invalid", "rejected": True}
            steps.append({"if": f"{handler.quantity} <= 0", "then": [reply]})
        if handler.topic and "mode" in handler.fields and self.flip_coin(0.3):
            condition = f"input.mode != {self.rng.choice(handler.fields['mode'])}"
            steps.append({"if": condition, "then": [{"return": "ok"}]})
        if self.flip_coin(0.04):
            steps.append({"call": "metrics", "bookkeeping": True, "on_timeout": []})
        return steps

    def generate_secondary_steps(self, count: int) -> list[Step]:
        """Return up to `count` different fragments for the handler's transaction."""
        weights = {
            self.generate_outbox_publish: 30 if self._is_tangled else 6,
            self.generate_history_entry: 4,
            self.generate_total_update: 2,
            self.generate_hold_change: 2,
            self.generate_audit_entry: 2,
            self.generate_branch: 2,
        }
        steps = []
        for _ in range(count):
            generate = self.rng.choices(list(weights), list(weights.values()))[0]
            del weights[generate]
            steps += generate()
        return steps

    def generate_history_entry(self) -> list[Step]:
        values = {"entry_type": self.handler.name, "note": self.handler.detail}
        if self.flip_coin(0.4):
            del values["note"]
        table = f"{self.entity.name}_history"
        return [{"insert": table, "key": self.handler.entity_key, "values": values}]

    def generate_audit_entry(self) -> list[Step]:
        table = f"{self.entity.name}_audit_log"
        return [{"insert": table, "key": "fresh()", "values": {"action": self.handler.name}}]

    def generate_total_update(self) -> list[Step]:
        has_parent = self.entity.parent_key in self.handler.fields
        increment = self.rng.choice([self.handler.quantity or 1, 1])
        upsert = {
            "insert": f"{self.entity.name}_totals",
            "key": f"input.{self.entity.parent_key}" if has_parent else "overall",
            "values": {"total": increment},
            "on_conflict": "update",
            "set": {"total": f"row.total + {increment}"},
        }
        return [upsert]

    def generate_hold_change(self) -> list[Step]:
        table, key = f"{self.entity.name}_holds", self.handler.entity_key
        # After one change of the hold, another might never match.
        if table in self.used_targets:
            return self.generate_history_entry()
        self.used_targets.add(table)
        if self.flip_coin(0.5):
            return [
                {"delete": table, "key": key} | ({} if self.is_legacy else {"bookkeeping": True})
            ]
        values, action = {"reason": self.handler.name}, self.rng.choice(["ignore", "update"])
        # The hold that another subscriber has stored for the message would make it skip its own.
        if self._shares_message:
            action = "update"
        return [{"insert": table, "key": key, "values": values, "on_conflict": action}]

    def generate_branch(self) -> list[Step]:
        """Return a fragment that depends on a field of the input or on a feature flag."""
        handler, reads = self.handler, []
        is_filtered = any("input.mode" in step.get("if", "") for step in handler.prelude)
        if "mode" in handler.fields and not is_filtered:
            condition = f"input.mode == {self.rng.choice(handler.fields['mode'])}"
        elif "expedited" in handler.fields:
            condition = "input.expedited"
        elif handler.quantity and self.flip_coin(0.25):
            condition = f"{handler.quantity} > {self.rng.choice([500, 1000, 10000])}"
        else:
            reads = [{"read": f"{self.entity.name}_settings", "key": handler.name, "as": "setting"}]
            condition = "setting.enabled"
        then_steps = self.generate_outbox_publish() if self.flip_coin(0.5) else []
        branch = {"if": condition, "then": then_steps or self.generate_hold_change()}
        if self.flip_coin(0.3):
            branch["else"] = self.generate_history_entry()
        return [*reads, branch]

    def generate_outbox_publish(self) -> list[Step]:
        return [{**step, "outbox": "events"} for step in self._generate_publish(is_direct=False)]

    def generate_direct_publish(self) -> list[Step]:
        return self._generate_publish(is_direct=True)

    def _generate_publish(self, is_direct: bool) -> list[Step]:
        """Return a publish to a topic whose fields the handler can fill, or nothing."""
        handler = self.handler
        fresh_share = TANGLED_FRESH_IDENTITY_SHARE if self._is_tangled else FRESH_IDENTITY_SHARE
        has_fresh_id = not is_direct and self.flip_coin(fresh_share)
        available = {*handler.fields, "event_id"}
        if has_fresh_id and handler.aggregate.has_version and reads_current_row(handler):
            available.add("version")
        is_forward = not has_fresh_id and self._avoids_collisions
        # A tangled handler also publishes about entities that its input does not name.
        identifiers = list(self.catalog.topics) if self._is_tangled else self.identifiers
        available.update(identifiers)
        topics = [
            topic
            for identifier in identifiers
            for topic in self.catalog.topics.get(identifier, ())
            if topic.entity.key == identifier
            and topic.name not in self.used_targets
            and not (is_forward and (self._channel, topic.name) in self.catalog.forwards)
            and (topic.accepts_direct_publish or not is_direct)
            and self._can_fill_fields(topic.fields, available)
        ]
        if not topics:
            return []
        topic = choose_topic(topics, self.rng)
        if is_direct and topic.name in self._overtaking_topics:
            return []
        if not has_fresh_id:
            if topic.name in self._collect_colliding_targets():
                return []
            self._forwards.append((self._channel, topic.name))
        self.used_targets.add(topic.name)
        values = self._fill_fields(topic.fields, "fresh()" if has_fresh_id else self.identity)
        return [{"publish": topic.name, "values": values}]

    @staticmethod
    def _can_fill_fields(fields: dict[str, Any], available: set[str]) -> bool:
        return all(name in available for name in fields if "_id" in name or name == "version")

    def _fill_fields(self, fields: dict[str, Any], identity: str) -> dict[str, Any]:
        values: dict[str, Any] = {}
        for name, field_type in fields.items():
            if name in ("event_id", "request_id"):
                values[name] = identity
            elif isinstance(field_type, list):
                values[name] = self.rng.choice(field_type)
            elif name in self.handler.fields:
                values[name] = f"input.{name}"
            elif name.endswith("_id"):
                values[name] = self.handler.entity_key
            else:
                values[name] = {
                    "sequence": "current.version + 1",
                    "int": self.handler.quantity or 1,
                    "bool": False,
                    "string": self.handler.detail,
                }[field_type]
        return values

    def generate_calls(self, count: int, may_decline: bool) -> list[Step]:
        """Return `count` repeatable calls or publishes. With `may_decline`, one may return."""
        steps: list[Step] = []
        for _ in range(count):
            kind = self.rng.choices(["external", "operation", "publish"], [5, 5, 1.5])[0]
            fragment = self.generate_direct_publish() if kind == "publish" else []
            if kind == "operation":
                fragment = self._generate_operation_call(may_decline, steps)
            steps += fragment or self._generate_external_call(may_decline, steps)
        return steps

    def _generate_external_call(self, may_decline: bool, earlier_steps: list[Step]) -> list[Step]:
        names = [
            name
            for name in KEYED_EXTERNALS
            if name not in self.used_targets and (may_decline or "outcomes" not in EXTERNALS[name])
        ]
        if self.handler.aggregate.orders_calls and not self.is_legacy:
            names = [name for name in names if name in EXTERNALS_WITHOUT_LATE_CALLS]
        name = self.rng.choice(names)
        self.used_targets.add(name)
        external, binding = EXTERNALS[name], f"{name}_reply"
        values = {self.entity.key: self.handler.entity_key}
        if self.handler.quantity and self.flip_coin(0.5):
            values["amount"] = self.handler.quantity
        key = self.build_provider_key(self.handler.name)
        call: Step = {"call": name, "key": key, "values": values}
        if self.flip_coin(0.2):
            call["retry"] = True
        checks = self._check_transient_outcome(name, binding)
        if "outcomes" in external:
            checks.append(self._check_decline(binding, "declined", earlier_steps))
        return [{**call, "as": binding} if checks else call, *checks]

    def _generate_operation_call(self, may_decline: bool, earlier_steps: list[Step]) -> list[Step]:
        candidates = self.catalog.callees.get(self.rng.choice(self.identifiers))
        available = {*self.handler.fields, "request_id"} - {"version"}
        colliding_targets = self._collect_colliding_targets()
        for _ in range(CALLEE_SAMPLE_SIZE if candidates else 0):
            assert candidates
            # Older operations have more callers.
            callee = candidates[int(len(candidates) * self.rng.random() ** 2)]
            refusals = [status for status in callee.statuses if status != "ok"]
            if (
                callee.name not in self.used_targets
                and callee.name not in colliding_targets
                and not callee.name.startswith(f"{self.service_name}.")
                and (may_decline or not refusals)
                and self._can_fill_fields(callee.handler.fields, available)
            ):
                break
        else:
            return []
        self.used_targets.add(callee.name)
        self._forwards.append((self._channel, callee.name))
        self.handler.call_depth = max(self.handler.call_depth, callee.handler.call_depth + 1)
        values = self._fill_fields(callee.handler.fields, self.identity)
        call: Step = {"call": callee.name, "values": values}
        if self.flip_coin(0.25):
            call["retry"] = True
        if not refusals:
            return [call]
        binding = f"{callee.name.replace('.', '_')}_reply"
        return [{**call, "as": binding}, self._check_decline(binding, None, earlier_steps)]

    def _check_decline(self, binding: str, outcome: str | None, earlier_steps: list[Step]) -> Step:
        """End the attempt on `outcome` (any but `ok` for `None`), undoing the previous call."""
        undo_steps = [
            {"call": step["call"], "key": self.build_provider_key(f"undo_{self.handler.name}")}
            | {"values": {"action": "cancel"}}
            for step in earlier_steps
            if step.get("call") in KEYED_EXTERNALS
            and "transient_outcomes" not in EXTERNALS[step["call"]]
        ]
        comparison = f"== {outcome}" if outcome else "!= ok"
        return {
            "if": f"{binding}.outcome {comparison}",
            "then": [*undo_steps[-1:], {"return": "declined"}],
        }

    @staticmethod
    def _check_transient_outcome(external: str, binding: str) -> list[Step]:
        return [
            {"if": f"{binding}.outcome == {outcome}", "then": [{"fail": "try_again"}]}
            for outcome in EXTERNALS[external].get("transient_outcomes", ())
        ]

    def generate_lookup(self) -> list[Step]:
        name = self.rng.choice(LOOKUP_EXTERNALS)
        call = {"call": name, "values": {"query": self.handler.detail}, "as": "lookup"}
        return [call, *self._check_transient_outcome(name, "lookup")]

    def generate_notifications(self) -> list[Step]:
        names = self.rng.sample(NOTIFICATION_EXTERNALS, self.rng.choice([1, 1, 2]))
        values = {"template": self.handler.name, self.entity.key: self.handler.entity_key}
        return [{"call": name, "values": values} for name in names]
