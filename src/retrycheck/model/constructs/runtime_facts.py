"""Weaken the runtime facts that a construct invalidates.

| Construct | Why a declared fact does not hold for the lowered operation |
|---|---|
| `batch` | A failure sends the earlier messages of the batch again, although they have returned. |
| `durable` | An activity's result outlives its attempt, and other inputs run before the next one. |
| `wait` | Its `timeout` can exceed the `retry_window`, and so can a wait without one. |
| `durable`, `transactional` | The engine or an abort repeats steps, whatever the broker does. |
| `dead_letters` | The inlined consumer has a delivery, members and a retry window of its own. |
"""

from collections.abc import Iterable, Mapping

from retrycheck.model.constructs.topics import read_subscription
from retrycheck.model.constructs.untimed_waits import reuses_key_after_wait
from retrycheck.model.declarations import External, Service
from retrycheck.model.facts import DELIVERIES, Delivery, Mode, list_definitions, resolve_delivery
from retrycheck.model.syntax.nodes import MappingNode, Node, get_entries
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Value

Facts = dict[FactPath, FactValue]

_ATTRIBUTES = [definition.attribute for definition in list_definitions("operations")]
_DELIVERY_ATTRIBUTES = ("delivery", "redelivery", "drop", "redelivery_after_drop")
# `_add_consumer` computes these from the facts of an operation and those of its consumers.
JOINED_ATTRIBUTES = (*_DELIVERY_ATTRIBUTES, "retry_window")
_DELIVERY_NAMES = {events: name for name, events in DELIVERIES.items()}


class FactLowering(Value, frozen=True, omit_defaults=True):
    """All names are qualified operations. `consumers` has those inlined in each, and whether each
    does work or abandons its input. `merged` has the consumers that are no operations any more.
    """

    batches: tuple[str, ...] = ()
    workflows: tuple[str, ...] = ()
    consumers: dict[str, dict[str, bool]] = {}
    merged: tuple[str, ...] = ()
    transactions: tuple[str, ...] = ()


NO_FACT_LOWERING = FactLowering()


def describe_fact_lowering(
    service: str, operations: Mapping[str, Node], consumers: Mapping[str, Mapping[str, bool]]
) -> FactLowering:
    """`consumers` has an entry for each of `operations` that is compiled on its own."""
    reader = NodeReader()
    entries = {f"{service}.{name}": get_entries(node) for name, node in operations.items()}
    entries = {
        name: item
        for name, item in entries.items()
        if "durable" in item or type(item.get("subscribe")) is MappingNode
    }
    subscriptions = {name: read_subscription(reader, item) for name, item in entries.items()}
    return FactLowering(
        tuple(name for name, item in subscriptions.items() if item.is_batch),
        tuple(name for name, item in entries.items() if reader.read_boolean(item.get("durable"))),
        {
            f"{service}.{name}": {f"{service}.{key}": value for key, value in inlined.items()}
            for name, inlined in sorted(consumers.items())
            if inlined
        },
        tuple(f"{service}.{name}" for name in operations if name not in consumers),
        tuple(name for name, item in subscriptions.items() if item.is_transactional),
    )


def lower_facts(declared: Facts, lowerings: Iterable[FactLowering]) -> Facts:
    facts = dict(declared)
    for lowering in lowerings:
        for name in lowering.batches:
            if facts.get(("operations", name, "delivery")) == "until_acknowledged":
                facts["operations", name, "delivery"] = "at_least_once"
        for name in (*lowering.workflows, *lowering.transactions):
            if facts.get(("operations", name, "delivery")) == "at_most_once":
                facts["operations", name, "delivery"] = "best_effort"
        for name in lowering.workflows:
            _remove_exclusion(facts, name)
        for name, consumers in lowering.consumers.items():
            if not resolve_delivery(facts, name, "must").retry:
                facts["operations", name, "source_retry"] = "undeclared"
            for consumer, is_settling in consumers.items():
                _add_consumer(facts, name, consumer, is_settling)
        for name in lowering.merged:
            for attribute in _ATTRIBUTES:
                facts.pop(("operations", name, attribute), None)
    return facts


def extend_windows(facts: Facts, wait_seconds: Mapping[str, int]) -> Facts:
    """A workflow whose `retry_window` does not cover its timers has that window after them."""
    windows = {
        path: window + seconds
        for name, seconds in wait_seconds.items()
        if isinstance(window := facts.get(path := ("operations", name, "retry_window")), int)
        if window <= seconds
    }
    return facts | windows if windows else facts


def remove_outlasted_windows(
    facts: Facts,
    workflows: Iterable[str],
    services: Mapping[str, Service],
    externals: Mapping[str, External],
) -> Facts:
    """The planner of a flow does the same with the receivers in other services."""
    paths = set[FactPath]()
    for name in workflows:
        operations = services[get_service_name(name)].operations
        if (
            isinstance(facts.get(path := ("operations", name, "retry_window")), int)
            and name in operations
            and reuses_key_after_wait(operations[name], operations.values(), services, externals)
        ):
            paths.add(path)
    return {path: value for path, value in facts.items() if path not in paths} if paths else facts


def _remove_exclusion(facts: Facts, name: str) -> None:
    for attribute, weakest in (("routing", "round_robin"), ("after_failure", "requeue")):
        if facts.get(("operations", name, attribute)) != weakest:
            facts.pop(("operations", name, attribute), None)


def _add_consumer(facts: Facts, name: str, consumer: str, is_settling: bool) -> None:
    """Let the facts of `name` admit what an attempt of `consumer` can do."""
    own, other = (
        {a: facts[path] for a in _ATTRIBUTES if (path := ("operations", each, a)) in facts}
        for each in (name, consumer)
    )
    may, must = (_join_deliveries(facts, name, consumer, mode) for mode in ("may", "must"))
    _remove_exclusion(facts, name)
    lowered: dict[str, FactValue] = {
        a: value for a, value in other.items() if value == "assumed_excluded"
    }
    lowered["dead_letter_loss"] = "assumed_excluded"
    if may == must and may in _DELIVERY_NAMES:
        lowered["delivery"] = _DELIVERY_NAMES[may] if is_settling else "best_effort"
    else:
        lowered |= {"redelivery": "possible"} if must.redeliver_settled else {}
        lowered |= {"drop": "possible"} if not is_settling or must.drop else {}
    # A dead letter waits for the `start_delay` of its consumer.
    windows = [own.get("retry_window"), other.get("start_delay"), other.get("retry_window")]
    if "unlimited" in windows or None not in windows:
        is_finite = "unlimited" not in windows
        lowered["retry_window"] = sum(int(str(w)) for w in windows) if is_finite else "unlimited"
    if "possible" in (own.get("early_inputs"), other.get("early_inputs")):
        lowered["early_inputs"] = "possible"
    for attribute in JOINED_ATTRIBUTES:
        facts.pop(("operations", name, attribute), None)
    facts.update({("operations", name, attribute): value for attribute, value in lowered.items()})


def _join_deliveries(facts: Facts, name: str, consumer: str, mode: Mode) -> Delivery:
    own, other = (resolve_delivery(facts, each, mode) for each in (name, consumer))
    # The dead letter is a further attempt.
    return Delivery(True, *(a or b for a, b in zip(own[1:], other[1:], strict=True)))
