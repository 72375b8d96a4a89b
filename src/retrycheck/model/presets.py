"""The runtime facts that a broker's settings imply.

A preset supplies only what holds under every configuration that it leaves open, so deleting a
setting can change a verdict only to unknown. The reasons are:

- `kafka`: a partition is ordered and has one consumer in a group, which chooses when to commit.
  Each group assigns the partitions on its own.
- `kafka_share`: members share each partition, and a released record blocks no other. The broker
  archives a record at its delivery limit, by default 5.
- `nats_jetstream`: a message is sent again after `AckWait`, until `MaxDeliver`. `AckAll` can
  acknowledge a message that has failed.
- `sqs_standard`: a message can arrive twice and out of order.
- `sqs_fifo`: messages are ordered within a group, but one receive can return several of them.
  A producer's repeat is dropped only for five minutes, so a copy can follow a dead letter.
- `rabbitmq`: a message is sent again if the connection ends before its acknowledgement or its
  reject arrives. Several consumers, priorities and requeueing each change the order.
- `pubsub`: order needs an ordering key, a subscription setting, and publishers in one region.
- `redis_pubsub`: it stores no message, and sends each one to every subscribed process.
- `redis_streams`: an entry stays pending until `XACK`. `NOACK` skips that, but a consumer that
  stores its own position can still repeat an entry.
"""

from dataclasses import dataclass, field
from typing import Literal, get_args

from retrycheck.model.facts import DELIVERIES
from retrycheck.schema.facts import FactValue, KeyFields
from retrycheck.schema.values import Value

Acknowledgement = Literal["after_handler", "automatic"]
FailureAction = Literal["retry", "redrive", "skip", "dead_letter"]

_Facts = dict[str, FactValue]


class Preset(Value, frozen=True, omit_defaults=True):
    """The `preset` of one entry of `runtime`. A setting that has its default is open."""

    broker: str
    key: tuple[str, ...] = ()
    acknowledge: Acknowledgement | None = None
    on_failure: FailureAction | None = None
    idempotent_producer: bool = False


@dataclass(frozen=True)
class Broker:
    """`facts` holds, by section of `runtime`, what no setting changes.

    `keyed_facts` maps a section to the attribute that `key` sets. `automatic_deliveries` lists
    what `delivery` can be under automatic acknowledgement. With `has_delivery_limit`, no setting
    lets the broker retry a message for ever.
    """

    product: str
    facts: dict[str, _Facts] = field(default_factory=dict)
    keyed_facts: dict[str, str] = field(default_factory=dict)
    automatic_deliveries: tuple[str, ...] = ("best_effort",)
    acknowledgements: tuple[Acknowledgement, ...] = get_args(Acknowledgement)
    retry_blocks: bool = False
    has_idempotent_producer: bool = False
    has_delivery_limit: bool = False
    has_transactions: bool = False


_LATE_REDELIVERY: _Facts = {"redelivery_after_drop": "possible"}
_COMPETING_CONSUMERS: _Facts = {"routing": "round_robin", "after_failure": "requeue"}

BROKERS = {
    "kafka": Broker(
        "Apache Kafka consumer groups",
        {"operations": _LATE_REDELIVERY | {"share_group": "assumed_excluded"}},
        keyed_facts={"topics": "ordering", "operations": "routing"},
        retry_blocks=True,
        has_idempotent_producer=True,
        has_transactions=True,
    ),
    "kafka_share": Broker(
        "Apache Kafka share groups",
        {"operations": _COMPETING_CONSUMERS | _LATE_REDELIVERY},
        has_delivery_limit=True,
    ),
    "nats_jetstream": Broker(
        "NATS JetStream",
        {"operations": _LATE_REDELIVERY},
        automatic_deliveries=("at_most_once", "best_effort"),
    ),
    "sqs_standard": Broker(
        "Amazon SQS standard queues",
        {"topics": {"ordering": "none"}, "operations": _COMPETING_CONSUMERS | _LATE_REDELIVERY},
    ),
    "sqs_fifo": Broker(
        "Amazon SQS FIFO queues",
        keyed_facts={"topics": "ordering"},
    ),
    "rabbitmq": Broker(
        "RabbitMQ",
        {"operations": _LATE_REDELIVERY},
        automatic_deliveries=("at_most_once", "best_effort"),
    ),
    "pubsub": Broker("Google Cloud Pub/Sub", {"operations": _LATE_REDELIVERY}),
    "redis_pubsub": Broker(
        "Redis Pub/Sub",
        automatic_deliveries=("at_most_once", "best_effort"),
        acknowledgements=("automatic",),
    ),
    "redis_streams": Broker("Redis Streams", automatic_deliveries=("at_most_once", "best_effort")),
}


def list_configurations(preset: Preset) -> list[_Facts]:
    """Return the facts of a consumer under each configuration that `preset` leaves open.

    The list is empty if the broker cannot have these settings.
    """
    broker = BROKERS[preset.broker]
    return [
        facts
        for acknowledge in broker.acknowledgements
        if preset.acknowledge in (None, acknowledge)
        for on_failure in get_args(FailureAction)
        if preset.on_failure in (None, on_failure)
        for facts in _derive_consumer_facts(broker, acknowledge, on_failure)
    ]


def expand_preset(section: str, preset: Preset, declared: _Facts) -> tuple[_Facts, list[str]]:
    """Return the facts of an entry, and the attributes of `declared` that contradict `preset`."""
    broker = BROKERS[preset.broker]
    implied = dict(broker.facts.get(section, {}))
    # A producer that resends without sequence numbers can reorder the records of one key.
    may_reorder = broker.has_idempotent_producer and not preset.idempotent_producer
    if preset.key and not (section == "topics" and may_reorder):
        implied[broker.keyed_facts[section]] = KeyFields(preset.key)
    if section == "pools":
        implied["handoff"] = "overlapping"
    elif section == "operations":
        first, *others = list_configurations(preset)
        implied |= {
            attribute: value
            for attribute, value in first.items()
            if all(other.get(attribute) == value for other in others)
        }
    stated = declared | _split_delivery(str(declared.get("delivery")))
    conflicts = {
        attribute if attribute in declared else "delivery"
        for attribute, value in implied.items()
        if stated.get(attribute, value) != value
    }
    if section == "operations" and preset.key:
        implied["routing"] = KeyFields(preset.key, is_per_operation=True)
    facts = implied | declared
    if (delivery := DELIVERIES.get(str(facts.get("delivery")))) is not None:
        facts.pop("redelivery", None)
        facts.pop("drop", None)
        if not (delivery.drop and delivery.redeliver):
            facts.pop("redelivery_after_drop", None)
    return facts, sorted(conflicts)


def _derive_consumer_facts(
    broker: Broker, acknowledge: Acknowledgement, on_failure: FailureAction
) -> list[_Facts]:
    tries_again = on_failure in ("retry", "redrive")
    facts: _Facts = {}
    if acknowledge == "automatic":
        deliveries = [
            name
            for name in broker.automatic_deliveries
            if DELIVERIES[name].retry or not tries_again
        ]
    elif on_failure == "retry" and broker.has_delivery_limit:
        deliveries = ["best_effort"]
    else:
        deliveries = ["at_least_once" if tries_again else "best_effort"]
        if on_failure == "retry":
            facts["message_expiry"] = "assumed_excluded"
            if broker.retry_blocks:
                facts["after_failure"] = "block"
        elif on_failure == "redrive":
            facts |= {"after_failure": "requeue", "dead_letter_loss": "assumed_excluded"}
    return [{**facts, "delivery": name, **_split_delivery(name)} for name in deliveries]


def _split_delivery(name: str) -> _Facts:
    """Return the partial facts of the `delivery` value `name`, if it is one."""
    if (delivery := DELIVERIES.get(name)) is None:
        return {}
    return {
        "redelivery": "possible" if delivery.redeliver_settled else "excluded",
        "drop": "possible" if delivery.drop else "excluded",
    }
