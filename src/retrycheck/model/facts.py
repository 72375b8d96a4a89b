"""Runtime facts, addressed by their path below `runtime`, and the table that defines them."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple, get_args

from retrycheck.schema.facts import FactPath, FactValue, KeyFields

OperationKind = Literal["subscriber", "request", "poller"]
Mode = Literal["may", "must"]
SECONDS_BY_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86400}


@dataclass(frozen=True)
class FactDefinition:
    """One attribute of the entries of a section of `runtime`.

    A value is one of `choices`, or of the form `argument`; a duration is in seconds. An absent
    fact has `may_value` in the may semantics and `must_value` in the must semantics. These are
    `None` where no declarable value has that meaning: see docs/semantics.md. `operation_kinds`
    lists the operations whose slices the fact can affect, and is empty if only lints read it.
    A partial fact comes only from a preset.
    """

    section: str
    attribute: str
    description: str
    choices: tuple[str, ...]
    may_value: FactValue | None
    must_value: FactValue | None
    argument: Literal["key_fields", "count", "duration", "name"] | None = None
    operation_kinds: tuple[OperationKind, ...] = get_args(OperationKind)
    is_partial: bool = False


class Delivery(NamedTuple):
    """The events that a `delivery` admits. `redeliver` is for an input that is not settled."""

    retry: bool
    redeliver: bool
    redeliver_settled: bool
    drop: bool


DELIVERIES = {
    "at_least_once": Delivery(retry=True, redeliver=True, redeliver_settled=True, drop=False),
    "until_acknowledged": Delivery(retry=True, redeliver=True, redeliver_settled=False, drop=False),
    "at_most_once": Delivery(retry=False, redeliver=False, redeliver_settled=False, drop=True),
    "best_effort": Delivery(retry=True, redeliver=True, redeliver_settled=True, drop=True),
}

_DELIVERED: tuple[OperationKind, ...] = ("subscriber", "request")
_SUBSCRIBERS: tuple[OperationKind, ...] = ("subscriber",)


def _define_possibility(
    section: str,
    attribute: str,
    description: str,
    operation_kinds: tuple[OperationKind, ...] = get_args(OperationKind),
    *,
    is_partial: bool = False,
) -> FactDefinition:
    choices = ("possible", "excluded")
    return FactDefinition(
        section, attribute, description, choices, *choices, None, operation_kinds, is_partial
    )


def _define_marker(attribute: str, description: str) -> FactDefinition:
    """Define a condition of a preset. It changes no execution, and proofs list it as assumed."""
    choices = ("assumed_excluded",)
    return FactDefinition(
        "operations", attribute, description, choices, None, None, None, _DELIVERED, True
    )


_DEFINITIONS = (
    FactDefinition(
        "operations",
        "delivery",
        "Whether inputs are retried, redelivered or dropped.",
        tuple(DELIVERIES),
        may_value="best_effort",
        must_value=None,
        operation_kinds=_DELIVERED,
    ),
    FactDefinition(
        "operations",
        "pool",
        "The pool that runs the operation.",
        (),
        may_value=None,
        must_value=None,
        argument="name",
    ),
    FactDefinition(
        "operations",
        "routing",
        "Which member of the pool receives an input.",
        ("single_member", "round_robin"),
        may_value="round_robin",
        must_value=None,
        argument="key_fields",
    ),
    FactDefinition(
        "operations",
        "after_failure",
        "Whether a failed input blocks later ones.",
        ("block", "requeue"),
        may_value="requeue",
        must_value="block",
        operation_kinds=_SUBSCRIBERS,
    ),
    _define_possibility(
        "operations",
        "early_inputs",
        "Whether an input can arrive before the input of a peer that it follows.",
        _DELIVERED,
    ),
    FactDefinition(
        "operations",
        "retry_window",
        "The longest time between the first and the last attempt of one input.",
        ("unlimited",),
        may_value="unlimited",
        must_value=0,
        argument="duration",
    ),
    FactDefinition(
        "operations",
        "start_delay",
        "The longest time from the commit or send that gives an input to its first attempt.",
        ("unlimited",),
        may_value="unlimited",
        must_value=0,
        argument="duration",
        operation_kinds=("subscriber", "poller"),
    ),
    _define_possibility(
        "operations",
        "redelivery",
        "Where `delivery` is absent: whether inputs are retried and redelivered.",
        _DELIVERED,
        is_partial=True,
    ),
    _define_possibility(
        "operations",
        "drop",
        "Where `delivery` is absent: whether inputs are dropped.",
        _DELIVERED,
        is_partial=True,
    ),
    _define_possibility(
        "operations",
        "redelivery_after_drop",
        "Whether an input that was dropped can be delivered again.",
        _SUBSCRIBERS,
    ),
    _define_marker("message_expiry", "`delivery` holds only if no message expires."),
    _define_marker("dead_letter_loss", "`delivery` holds only if no dead letter is lost."),
    _define_marker("share_group", "The facts of `kafka` hold only for a consumer group."),
    FactDefinition(
        "operations",
        "source_retry",
        "With `dead_letters`: no declared fact repeats the subscriber itself.",
        ("undeclared",),
        may_value=None,
        must_value=None,
        operation_kinds=(),
        is_partial=True,
    ),
    FactDefinition(
        "operations",
        "isolation_level",
        "Whether a Kafka consumer also gets the records of aborted transactions.",
        ("read_uncommitted", "read_committed"),
        may_value="read_uncommitted",
        must_value="read_committed",
        operation_kinds=(),
    ),
    _define_possibility(
        "operations",
        "late_calls",
        "Whether a request can be applied after its caller timed out or crashed.",
        (),
    ),
    _define_possibility(
        "operations",
        "restarts",
        "Whether a repeat of its input can start a closed `durable` workflow again.",
        (),
    ),
    FactDefinition(
        "services",
        "affected_rows",
        "Whether MySQL counts the rows that a write has changed, or those that it has matched.",
        ("changed", "matched"),
        may_value="changed",
        must_value="matched",
        operation_kinds=(),
    ),
    FactDefinition(
        "pools",
        "concurrency",
        "The number of attempts that one member runs at once.",
        ("unbounded",),
        may_value="unbounded",
        must_value=1,
        argument="count",
    ),
    FactDefinition(
        "pools",
        "handoff",
        "Whether an old member may still run after a new one took over.",
        ("exclusive", "overlapping"),
        may_value="overlapping",
        must_value="exclusive",
    ),
    FactDefinition(
        "topics",
        "ordering",
        "Which messages the topic keeps in order.",
        ("total", "none"),
        may_value="none",
        must_value="total",
        argument="key_fields",
        operation_kinds=_SUBSCRIBERS,
    ),
    FactDefinition(
        "topics",
        "publish_order",
        "Whether messages of one key reach the topic in the order of production.",
        ("preserved", "none"),
        may_value="none",
        must_value="preserved",
        operation_kinds=_SUBSCRIBERS,
    ),
    FactDefinition(
        "outboxes",
        "ordering",
        "Whether the relay keeps the order.",
        ("preserved", "none"),
        may_value="none",
        must_value="preserved",
        operation_kinds=_SUBSCRIBERS,
    ),
    FactDefinition(
        "services",
        "lock_wait",
        "Whether a timeout or a deadlock detector ends each wait for a lock.",
        ("unbounded", "bounded"),
        may_value="unbounded",
        must_value="bounded",
    ),
    _define_possibility(
        "services",
        "connection_loss",
        "Whether an attempt can lose its database connection and continue.",
    ),
    _define_possibility(
        "externals",
        "late_calls",
        "Whether a call can be applied after its attempt timed out or crashed.",
    ),
    _define_possibility(
        "externals",
        "dependent_answers",
        "Whether the work of one input can change what a `read_only` external answers to another.",
        (),
    ),
)
# By section and attribute.
FACTS = {(definition.section, definition.attribute): definition for definition in _DEFINITIONS}


def get_definition(path: FactPath) -> FactDefinition:
    return FACTS[path[0], path[2]]


def list_definitions(section: str) -> list[FactDefinition]:
    return [definition for definition in _DEFINITIONS if definition.section == section]


def resolve_fact(
    facts: Mapping[FactPath, FactValue], path: FactPath, mode: Mode
) -> FactValue | None:
    """Return the declared value of `path`, or else the value that `mode` gives an absent fact."""
    definition = get_definition(path)
    return facts.get(path, definition.may_value if mode == "may" else definition.must_value)


def resolve_delivery(facts: Mapping[FactPath, FactValue], operation: str, mode: Mode) -> Delivery:
    """Return the events that the `delivery` of `operation` admits, or else its partial facts."""
    declared = facts.get(("operations", operation, "delivery"))
    if declared is not None:
        return DELIVERIES[str(declared)]
    redelivers, drops = (
        resolve_fact(facts, ("operations", operation, attribute), mode) == "possible"
        for attribute in ("redelivery", "drop")
    )
    return Delivery(redelivers, redelivers, redelivers, drops)


def format_fact_value(value: FactValue, path: FactPath | None = None) -> str:
    """Return `value` as YAML. Without the fact's `path`, a duration is its number of seconds."""
    definition = path and FACTS.get((path[0], path[2]))
    if definition and definition.argument == "duration" and isinstance(value, int):
        unit = next(u for u, seconds in reversed(SECONDS_BY_UNIT.items()) if not value % seconds)
        return f"{value // SECONDS_BY_UNIT[unit]}{unit}"
    return f"{{key: [{', '.join(value.key)}]}}" if isinstance(value, KeyFields) else str(value)
