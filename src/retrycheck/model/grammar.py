"""The keys and values that model files may contain.

The loader validates keys, choices and integer ranges against these definitions, and
`json_schema` generates the JSON Schema from them.
"""

from __future__ import annotations

import re
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import get_args

from retrycheck.model import limits
from retrycheck.model.declarations import MESSAGE_NAMESPACE
from retrycheck.model.facts import FactDefinition, list_definitions
from retrycheck.model.presets import BROKERS, Acknowledgement, FailureAction
from retrycheck.model.properties import PROPERTIES, PropertyDefinition
from retrycheck.model.steps import Isolation, LockLifetime
from retrycheck.schema import requirements
from retrycheck.schema.requirements import InputOrder, RecoverabilityLevel


class Leaf(Enum):
    TEXT = auto()
    NAME = auto()
    BOOLEAN = auto()
    LITERAL = auto()
    DURATION = auto()
    DATE = auto()
    EXPRESSION = auto()
    STEP = auto()


@dataclass(frozen=True)
class Choice:
    values: tuple[str, ...]


@dataclass(frozen=True)
class IntegerRange:
    minimum: int
    maximum: int


@dataclass(frozen=True)
class ListOf:
    """A list. Unless `brackets_required`, a single item may stand alone."""

    item: Shape
    brackets_required: bool = False


@dataclass(frozen=True)
class MappingOf:
    """A mapping whose keys the user chooses."""

    value: Shape


@dataclass(frozen=True)
class AnyOf:
    alternatives: tuple[Shape, ...]


@dataclass(frozen=True)
class Key:
    shape: Shape
    description: str
    required: bool = False


@dataclass
class Record:
    """A mapping with fixed keys. `title` names it in messages. `description` is always allowed."""

    title: str
    keys: dict[str, Key]
    extension_prefix: str | None = None
    required_keys: tuple[str, ...] = field(init=False)

    def __post_init__(self) -> None:
        self.keys["description"] = Key(Leaf.TEXT, "Free text, which affects no verdict.")
        self.required_keys = tuple(name for name, key in self.keys.items() if key.required)


DATE_PATTERN = re.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}")
DURATION_PATTERN = re.compile(r"([0-9]{1,10}) ?([smhd])")

Shape = Leaf | Choice | IntegerRange | ListOf | MappingOf | AnyOf | Record

_NAMES = ListOf(Leaf.NAME)
_STEPS = ListOf(Leaf.STEP)
_EXPRESSIONS = ListOf(Leaf.EXPRESSION)
_ASSIGNMENTS = MappingOf(Leaf.EXPRESSION)

COLUMN_KINDS = Choice(("string", "int", "bool"))
FIELD_KINDS = Choice((*COLUMN_KINDS.values, "unique", "sequence"))
_LIST_TYPE = ListOf(Leaf.LITERAL, brackets_required=True)
INTEGER = IntegerRange(-limits.MAX_INTEGER, limits.MAX_INTEGER)
INTEGER_ENDS = Record(
    "an integer range",
    {"min": Key(INTEGER, "The smallest value."), "max": Key(INTEGER, "The largest value.")},
)
RANGE_TYPE = Record("an `int` type", {"int": Key(INTEGER_ENDS, "The integers of a range.", True)})
OPTIONAL_KINDS = Choice((*COLUMN_KINDS.values, "unique"))
OPTIONAL_TYPE = Record(
    "an `optional` type",
    {"optional": Key(AnyOf((OPTIONAL_KINDS, _LIST_TYPE, RANGE_TYPE)), "This type, or null.", True)},
)
_COLUMN_TYPE = AnyOf((COLUMN_KINDS, _LIST_TYPE, RANGE_TYPE, OPTIONAL_TYPE))
NAMESPACE_TYPE = Record(
    "a `namespace` type",
    {
        "namespace": Key(
            AnyOf((Choice((MESSAGE_NAMESPACE,)), Leaf.NAME)),
            "Fields of different namespaces differ. `messages` identifies no entity.",
            True,
        ),
        "type": Key(AnyOf((FIELD_KINDS, RANGE_TYPE, OPTIONAL_TYPE)), "Default: string."),
    },
)
ELEMENT_KINDS = OPTIONAL_KINDS
_ELEMENT_TYPE = AnyOf((ELEMENT_KINDS, _LIST_TYPE, RANGE_TYPE, OPTIONAL_TYPE))
LIST_OF_TYPE = Record(
    "a `list_of` type",
    {
        "list_of": Key(
            AnyOf((_ELEMENT_TYPE, MappingOf(AnyOf((*_ELEMENT_TYPE.alternatives, NAMESPACE_TYPE))))),
            "The type of an element, or of each of its members.",
            True,
        ),
        "key": Key(_NAMES, "The members in which the elements of one list differ."),
    },
)
_FIELD_TYPE = AnyOf(
    (FIELD_KINDS, _LIST_TYPE, RANGE_TYPE, OPTIONAL_TYPE, NAMESPACE_TYPE, LIST_OF_TYPE)
)
_MESSAGE_KEYS = {
    "fields": Key(MappingOf(_FIELD_TYPE), "The type of each field.", True),
    "identity": Key(_NAMES, "The fields that identify one logical message or request.", True),
    "open": Key(Leaf.BOOLEAN, "Senders outside the model also send it."),
}
DUPLICATE_RECORDS = Choice(("possible", "excluded"))
TOPIC = Record(
    "a topic",
    {
        **_MESSAGE_KEYS,
        "messages": Key(MappingOf(MappingOf(_FIELD_TYPE)), "The further fields of each type."),
        "duplicate_records": Key(
            DUPLICATE_RECORDS, "Trusted: whether one message can have two offsets."
        ),
    },
)
REQUEST = Record("a request", {**_MESSAGE_KEYS})

BOUND_RANGES = {
    name: IntegerRange(allowed[0], allowed[-1])
    for name, allowed in requirements.BOUND_RANGES.items()
} | {
    "items": IntegerRange(1, limits.MAX_LIST_ELEMENTS),
    "faults": IntegerRange(0, requirements.MAX_BOUND),
}
_BOUND_KEYS = {
    "inputs": Key(BOUND_RANGES["inputs"], "Inputs in one scenario. Default: 2."),
    "concurrency": Key(BOUND_RANGES["concurrency"], "Attempts at once. Default: 2."),
    "retries": Key(BOUND_RANGES["retries"], "Retries of each input. Default: 1."),
    "redeliveries": Key(BOUND_RANGES["redeliveries"], "Redeliveries of each input. Default: 1."),
    "items": Key(BOUND_RANGES["items"], "Elements of a list. Default: 2."),
}
_FAULTS = Key(BOUND_RANGES["faults"], "Faults in one execution of a flow. Default: 2.")
BOUNDS = Record("the `bounds` of an operation", {**_BOUND_KEYS})
MODEL_BOUNDS = Record("`bounds`", {**_BOUND_KEYS, "faults": _FAULTS})
INTENT_BOUNDS = Record(
    "the `bounds` of a flow or an external",
    {"inputs": Key(BOUND_RANGES["inputs"], "Inputs from outside. Default: 2."), "faults": _FAULTS},
)
_OWN_BOUNDS = Key(INTENT_BOUNDS, "Overrides the bounds of the model, key by key.")
_ACCEPTED_KIND = Key(Leaf.NAME, "The kind of the finding. Default: every kind.")
_ACCEPTANCE_REASON = Key(Leaf.NAME, "Why the finding is tolerable.", True)
_EXPIRY = Key(Leaf.DATE, "The last day, in UTC, on which the entry holds. Default: for ever.")
_ACCEPT_DESCRIPTION = "The findings that do not set the exit code."
EFFECT_ACCEPTANCE, FLOW_ACCEPTANCE = (
    Record(
        "an entry of `accept`",
        {
            "requirement": Key(Choice((requirement,)), "The requirement, of which there is one."),
            "target": Key(Leaf.NAME, "The target of the finding. Default: every target."),
            "kind": _ACCEPTED_KIND,
            "reason": _ACCEPTANCE_REASON,
            "expires": _EXPIRY,
        },
    )
    for requirement in ("once_per", "invariants")
)

EXTERNAL_IDEMPOTENCY = Choice(("none", "by_key", "read_only", "overwrite"))
ON_MISMATCH = Choice(("fail", "replay"))
EXTERNAL = Record(
    "an external",
    {
        "idempotency": Key(EXTERNAL_IDEMPOTENCY, "What a repeated call does.", True),
        "outcomes": Key(_NAMES, "The outcomes of an applied call. Default: ok."),
        "transient_outcomes": Key(_NAMES, "The outcomes that apply and store nothing."),
        "on_duplicate": Key(Leaf.NAME, "The outcome of a repeat. Default: the stored result."),
        "failed_outcomes": Key(_NAMES, "Those of `outcomes` that change nothing, as a decline."),
        "on_mismatch": Key(ON_MISMATCH, "What a repeat with other `values` does."),
        "retention": Key(Leaf.DURATION, "How long a key is kept, such as 24h."),
        "renamed_from": Key(Leaf.NAME, "Trusted: its name in the base, whose keys it keeps."),
        "unique_results": Key(_NAMES, "Trusted: the members of a result that no two calls share."),
        "once_per": Key(_NAMES, "The names for whose values one call may do work, or `step`."),
        "bounds": _OWN_BOUNDS,
        "accept": Key(ListOf(EFFECT_ACCEPTANCE), _ACCEPT_DESCRIPTION),
    },
)

_FLOW_CONDITIONS = {
    "invariant": Key(_EXPRESSIONS, "The conditions that every `row` meets after every step."),
    "final_state": Key(_EXPRESSIONS, "The conditions that every counted `row` meets in the end."),
}
ASSUME = Record("`assume`", {**_FLOW_CONDITIONS})
FLOW = Record(
    "a flow",
    {
        "key": Key(_NAMES, "The names of the parts of the key. Each key has one `row`.", True),
        "counters": Key(_NAMES, "The names of the counters, which start at 0.", True),
        **_FLOW_CONDITIONS,
        "before": Key(MappingOf(_EXPRESSIONS), "What `row` meets just before each counter grows."),
        "assume": Key(ASSUME, "Trusted: the executions that fail these are discarded."),
        "covers": Key(_NAMES, "The externals of which every call must count for this flow."),
        "bounds": _OWN_BOUNDS,
        "accept": Key(ListOf(FLOW_ACCEPTANCE), _ACCEPT_DESCRIPTION),
    },
)
COUNTER = Record(
    "a count",
    {
        "key": Key(_EXPRESSIONS, "One expression for each part of the flow's key.", True),
        "amount": Key(Leaf.EXPRESSION, "The integer that is added. Default: 1."),
        "when": Key(Leaf.EXPRESSION, "The condition under which it counts."),
    },
)
_COUNTS = Key(
    MappingOf(AnyOf((_EXPRESSIONS, COUNTER))),
    "The key for each <flow>.<counter>, and on a call the values of its external's `once_per`.",
)

INITIAL = Choice(("any", "absent", "present"))
TABLE = Record(
    "a table",
    {
        "key": Key(_NAMES, "The key columns.", True),
        "columns": Key(
            MappingOf(AnyOf((*_COLUMN_TYPE.alternatives, NAMESPACE_TYPE))),
            "The type of each column.",
        ),
        "initial": Key(
            AnyOf((INITIAL, MappingOf(ListOf(Leaf.LITERAL)))),
            "Whether rows exist at the start, or their possible column values. Default: any.",
        ),
        "unique": Key(Leaf.BOOLEAN, "Whether the key has a unique constraint. Default: true."),
        "unique_indexes": Key(MappingOf(_NAMES), "The columns of each further unique index."),
        "bookkeeping": Key(Leaf.BOOLEAN, "Writes to the table are not work, as for an inbox."),
        "retention": Key(Leaf.DURATION, "How long a row is kept, such as 30d."),
        "renamed_from": Key(Leaf.NAME, "Trusted: its name in the base, whose rows it keeps."),
        "invariant": Key(_EXPRESSIONS, "The conditions that every committed `row` meets."),
        "transitions": Key(
            MappingOf(MappingOf(ListOf(Leaf.LITERAL))),
            "For each column, the values to which an update may change each value.",
        ),
        "final_state": Key(_EXPRESSIONS, "The conditions that every `row` meets in the end."),
    },
)

ISOLATION = Choice(get_args(Isolation))
LIFETIME = Choice(get_args(LockLifetime))
ON_CONFLICT = Choice(("fail", "ignore", "update"))
_ROW_KEY = Key(_EXPRESSIONS, "One expression for each key column.", True)
_WHERE = Key(Leaf.EXPRESSION, "The condition that the existing `row` must meet.")
_SET = Key(_ASSIGNMENTS, "The new value of each column of the existing `row`.")
_BOOKKEEPING = Key(Leaf.BOOLEAN, "The step is not work.")
_WORK_KEYS = {
    "bookkeeping": _BOOKKEEPING,
    "required": Key(Leaf.BOOLEAN, "Every input must execute the step."),
    "compensates": Key(Leaf.NAME, "The `as` of the write or call whose work this step undoes."),
    "counts": _COUNTS,
}
_ON_ERROR = Key(_STEPS, "Runs after an error, a conflict or an abort. The attempt continues.")
_ABANDONED = Key(Leaf.BOOLEAN, "The input ends here without its work, on purpose.")
_TIMEOUT_KEYS = {
    "retry": Key(Leaf.BOOLEAN, "The client may send the call again after a timeout."),
    "on_timeout": Key(_STEPS, "Runs after a timeout. Without it, the attempt fails."),
    "reconciles": Key(Leaf.BOOLEAN, "The steps after a call fault are a valid way to finish."),
}
_INDEX = Key(Leaf.NAME, "The unique index whose columns `key` gives.")
ROW_SELECTION = Record(
    "the rows of a `for_each`",
    {
        "table": Key(Leaf.NAME, "The table whose rows are read.", True),
        "prefix": Key(_EXPRESSIONS, "The values with which the keys of the rows begin."),
        "where": Key(Leaf.EXPRESSION, "The condition that selects a `row`. Default: every row."),
    },
)
_WRITE_KEYS = {
    "key": _ROW_KEY,
    "where": _WHERE,
    "as": Key(Leaf.NAME, "Binds whether a row was written."),
    "on_error": _ON_ERROR,
    **_WORK_KEYS,
}
_STEP_KEYS: dict[str, dict[str, Key]] = {
    "read": {
        "read": Key(Leaf.NAME, "Reads a row of this table.", True),
        "key": Key(_EXPRESSIONS, _ROW_KEY.description),
        "index": _INDEX,
        "prefix": Key(_EXPRESSIONS, "Instead of `key`: reads all rows whose key begins so."),
        "where": Key(Leaf.EXPRESSION, "With `prefix`: the condition that a counted `row` meets."),
        "sum": Key(Leaf.EXPRESSION, "With `prefix`: the integer that is added for each `row`."),
        "lagging": Key(Leaf.BOOLEAN, "Reads a replica or a cache, which may be out of date."),
        "on_error": _ON_ERROR,
        "for_update": Key(Leaf.BOOLEAN, "Locks the row, if it exists, until the commit."),
        "as": Key(Leaf.NAME, "Binds the row, or `.count` and `.sum`."),
        "bookkeeping": _BOOKKEEPING,
    },
    "insert": {
        "insert": Key(Leaf.NAME, "Inserts a row into this table.", True),
        "values": Key(_ASSIGNMENTS, "The columns of the new row. Omitted columns are null."),
        "on_conflict": Key(ON_CONFLICT, "What happens if the key exists. Default: fail."),
        "set": _SET,
        **_WRITE_KEYS,
    },
    "update": {
        "update": Key(Leaf.NAME, "Updates a row of this table.", True),
        "index": _INDEX,
        "set": _SET,
        **_WRITE_KEYS,
    },
    "delete": {
        "delete": Key(Leaf.NAME, "Deletes a row of this table.", True),
        "index": _INDEX,
        **_WRITE_KEYS,
    },
    "transaction": {
        "transaction": Key(_STEPS, "Runs these steps in one transaction.", True),
        "isolation": Key(ISOLATION, "The isolation level. Default: read_committed."),
        "on_error": _ON_ERROR,
    },
    "publish": {
        "publish": Key(Leaf.NAME, "Publishes a message to this topic.", True),
        "message": Key(Leaf.NAME, "The type, if the topic has `messages`."),
        "values": Key(_ASSIGNMENTS, "Every field of the topic.", True),
        "outbox": Key(Leaf.NAME, "Publishes at the commit, through this outbox."),
        "on_error": _ON_ERROR,
        **_WORK_KEYS,
    },
    "call": {
        "call": Key(Leaf.NAME, "Calls this external, or <service>.<operation>.", True),
        "key": Key(_EXPRESSIONS, "The idempotency key that is sent to an external."),
        "values": Key(_ASSIGNMENTS, "The arguments."),
        **_TIMEOUT_KEYS,
        "as": Key(Leaf.NAME, "Binds the result: `.outcome` and opaque values."),
        **_WORK_KEYS,
    },
    "lookup": {
        "lookup": Key(Leaf.NAME, "Asks this external whether a call has been applied.", True),
        "key": Key(_EXPRESSIONS, "The `key` of that call.", True),
        **_TIMEOUT_KEYS,
        "as": Key(Leaf.NAME, "Binds `exists(...)`, and the result of that call."),
    },
    "lock": {
        "lock": Key(Leaf.NAME, "Takes the lock of this name.", True),
        "key": Key(_EXPRESSIONS, "Selects one of the locks of this name."),
        "lifetime": Key(LIFETIME, "How the lock ends if its holder pauses or crashes.", True),
        "steps": Key(_STEPS, "Runs while the lock is held.", True),
        "on_busy": Key(_STEPS, "Runs instead of waiting for a held lock."),
    },
    "let": {"let": Key(_ASSIGNMENTS, "Binds names to values, in order.", True)},
    "if": {
        "if": Key(Leaf.EXPRESSION, "The condition.", True),
        "then": Key(_STEPS, "Runs if the condition is true."),
        "else": Key(_STEPS, "Runs otherwise."),
    },
    "match": {
        "match": Key(Leaf.EXPRESSION, "Runs the case that equals this value.", True),
        "cases": Key(MappingOf(_STEPS), "The steps for each literal.", True),
        "else": Key(_STEPS, "Runs if no case equals the value."),
    },
    "for_each": {
        "for_each": Key(
            AnyOf((Leaf.EXPRESSION, ROW_SELECTION)),
            "A `list_of` field, such as input.parcels, or the rows of a table.",
            True,
        ),
        "as": Key(Leaf.NAME, "Binds the element or the row."),
        "steps": Key(_STEPS, "Runs for each element or row, in order.", True),
    },
    "use": {
        "use": Key(Leaf.NAME, "Runs this procedure, or this `steps` parameter.", True),
        "arguments": Key(MappingOf(AnyOf((_EXPRESSIONS, _STEPS))), "One for each parameter."),
    },
    "wait": {
        "wait": Key(Leaf.NAME, "In a `durable` operation: waits for this signal.", True),
        "timeout": Key(Leaf.DURATION, "How long it waits. Default: for ever."),
        "as": Key(Leaf.NAME, "Binds whether the signal came before the timeout."),
    },
    "signal": {
        "signal": Key(Leaf.NAME, "Signals this `durable` operation of the service.", True),
        "name": Key(Leaf.NAME, "The signal, as in `wait`.", True),
        "key": Key(_EXPRESSIONS, "The identity of the input that gets the signal.", True),
        "as": Key(Leaf.NAME, "Binds whether the signal came before the timeout of its `wait`."),
    },
    "return": {
        "return": Key(Leaf.NAME, "Acknowledges or answers the input with this status.", True),
        "values": Key(_ASSIGNMENTS, "The values of the reply."),
        "rollback": Key(Leaf.BOOLEAN, "Rolls the open transaction back instead of committing."),
        "rejected": Key(Leaf.BOOLEAN, "Tells the sender that nothing was done."),
        "abandoned": _ABANDONED,
    },
    "fail": {
        "fail": Key(Leaf.NAME, "Fails the attempt for this reason, asking for a retry.", True),
        "abandoned": _ABANDONED,
    },
}
STEPS = {kind: Record(f"the `{kind}` step", keys) for kind, keys in _STEP_KEYS.items()}

ORDER = Choice(get_args(InputOrder))
RECOVERABILITY = Choice(get_args(RecoverabilityLevel))
_REQUIREMENT_OPTIONS = {
    "key": Key(_NAMES, "Inputs that agree on these fields form a class. Default: the identity."),
    "with": Key(_NAMES, "Other operations of the service that are checked together with this one."),
    "order": Key(ORDER, "The order that counts. Default: produced."),
}
_REQUIRED_CLASS_KEY = Key(_NAMES, "Inputs that agree on these fields form a class.", True)
KEYED_REQUIREMENTS = {
    name: Record(
        f"`{name}`",
        {option: _REQUIREMENT_OPTIONS[option] for option in definition.options}
        | ({"key": _REQUIRED_CLASS_KEY} if definition.requires_key else {}),
    )
    for name, definition in PROPERTIES.items()
    if definition.options
}


def _build_requirement_key(definition: PropertyDefinition) -> Key:
    shapes: list[Shape] = [] if definition.requires_key else [Leaf.BOOLEAN]
    shapes += [KEYED_REQUIREMENTS[definition.name]] if definition.options else []
    shapes += [Choice(definition.levels)] if definition.levels else []
    return Key(AnyOf(tuple(shapes)), definition.description)


REQUIRES = Record(
    "`requires`",
    {name: _build_requirement_key(item) for name, item in PROPERTIES.items() if item.is_declarable}
    | {"rollout": Key(Leaf.BOOLEAN, "An edit is safe while its base still runs. Default: true.")},
)
REQUIREMENT_NAME = Choice(tuple(PROPERTIES))
ACCEPTANCE = Record(
    "an entry of `accept`",
    {
        "requirement": Key(REQUIREMENT_NAME, "The requirement that the finding violates.", True),
        "target": Key(Leaf.NAME, "The external, operation, table or topic of the finding.", True),
        "kind": _ACCEPTED_KIND,
        "reason": _ACCEPTANCE_REASON,
        "expires": _EXPIRY,
    },
)

POLL = Record(
    "`poll`",
    {
        "table": Key(Leaf.NAME, "The table whose rows the operation handles.", True),
        "where": Key(Leaf.EXPRESSION, "The condition that selects a `row`. Default: every row."),
        "identity": Key(_NAMES, "The columns that, with the key, identify one input."),
        "abandoned": Key(Leaf.EXPRESSION, "A `row` that meets this has ended without its work."),
    },
)
SUBSCRIPTION = Record(
    "`subscribe`",
    {
        "topic": Key(Leaf.NAME, "The topic whose messages the operation handles.", True),
        "messages": Key(_NAMES, "The types that it handles. Default: all."),
        "dead_letters": Key(Leaf.NAME, "The topic that gets a message after its last delivery."),
        "transactional": Key(Leaf.BOOLEAN, "Direct publishes commit with the acknowledgement."),
        "batch": Key(Leaf.BOOLEAN, "One acknowledgement follows several messages."),
    },
)
OPERATION = Record(
    "an operation",
    {
        "subscribe": Key(
            AnyOf((Leaf.NAME, SUBSCRIPTION)), "The topic whose messages the operation handles."
        ),
        "request": Key(REQUEST, "The request that the operation handles."),
        "poll": Key(POLL, "The rows that the operation handles."),
        "steps": Key(_STEPS, "What one attempt does.", True),
        "durable": Key(Leaf.BOOLEAN, "A workflow engine records the result of each activity."),
        "requires": Key(REQUIRES, "The requirements to check."),
        "accept": Key(ListOf(ACCEPTANCE), _ACCEPT_DESCRIPTION),
        "counts": Key(_COUNTS.shape, "The key for each <flow>.<counter> that an input adds to."),
        "bounds": Key(BOUNDS, "Overrides the bounds of the model, key by key."),
    },
)
SERVICE = Record(
    "a service",
    {
        "tables": Key(MappingOf(TABLE), "The tables, which are private to the service."),
        "operations": Key(MappingOf(OPERATION), "The handlers of messages, requests and rows."),
        "owner": Key(Leaf.NAME, "The team that owns the service. It affects no verdict."),
        "tier": Key(Leaf.NAME, "How critical the service is. It affects no verdict."),
    },
)
PARAMETER_KIND = Choice(("value", "table", "steps"))
PROCEDURE = Record(
    "a procedure",
    {
        "parameters": Key(MappingOf(PARAMETER_KIND), "What each argument of a `use` is."),
        "steps": Key(_STEPS, "What a `use` of the procedure runs.", True),
    },
)

KEY_FIELDS = Record("a keyed fact", {"key": Key(_NAMES, "The fields of the key.", True)})
COUNT = IntegerRange(1, 1_000_000)
PRESET_NAME = Choice(tuple(BROKERS))
ACKNOWLEDGE = Choice(get_args(Acknowledgement))
ON_FAILURE = Choice(get_args(FailureAction))
PRESET = Record(
    "`preset`",
    {
        "broker": Key(PRESET_NAME, "The broker.", True),
        "key": Key(_NAMES, "The fields of the partition key or the message group."),
        "acknowledge": Key(ACKNOWLEDGE, "When the consumer acknowledges a message."),
        "on_failure": Key(ON_FAILURE, "What becomes of a message whose handler keeps failing."),
        "idempotent_producer": Key(Leaf.BOOLEAN, "Every Kafka producer sets enable.idempotence."),
    },
)
_PRESET = Key(AnyOf((PRESET_NAME, PRESET)), "The facts that a broker's settings imply.")
_FACT_ARGUMENTS: dict[str, Shape] = {
    "key_fields": KEY_FIELDS,
    "count": COUNT,
    "duration": Leaf.DURATION,
    "name": Leaf.NAME,
}


def _build_fact_key(definition: FactDefinition) -> Key:
    shapes: list[Shape] = [Choice(definition.choices)] if definition.choices else []
    shapes += [_FACT_ARGUMENTS[definition.argument]] if definition.argument else []
    return Key(AnyOf(tuple(shapes)), definition.description)


def _build_runtime_entry(section: str, noun: str, *, has_preset: bool) -> Record:
    definitions = (item for item in list_definitions(section) if not item.is_partial)
    keys = {definition.attribute: _build_fact_key(definition) for definition in definitions}
    return Record(f"the facts of {noun}", keys | ({"preset": _PRESET} if has_preset else {}))


RUNTIME_ENTRIES = {
    "operations": _build_runtime_entry("operations", "an operation", has_preset=True),
    "pools": _build_runtime_entry("pools", "a pool", has_preset=True),
    "topics": _build_runtime_entry("topics", "a topic", has_preset=True),
    "outboxes": _build_runtime_entry("outboxes", "an outbox", has_preset=False),
    "services": _build_runtime_entry("services", "a service", has_preset=False),
    "externals": _build_runtime_entry("externals", "an external", has_preset=False),
}
RUNTIME = Record(
    "`runtime`",
    {
        "operations": Key(MappingOf(RUNTIME_ENTRIES["operations"]), "By <service>.<operation>."),
        "pools": Key(MappingOf(RUNTIME_ENTRIES["pools"]), "By pool name."),
        "topics": Key(MappingOf(RUNTIME_ENTRIES["topics"]), "By topic name."),
        "outboxes": Key(MappingOf(RUNTIME_ENTRIES["outboxes"]), "By <service>.<outbox>."),
        "services": Key(MappingOf(RUNTIME_ENTRIES["services"]), "By service name."),
        "externals": Key(MappingOf(RUNTIME_ENTRIES["externals"]), "By external name."),
    },
)

DOCUMENT = Record(
    "a model file",
    {
        "format": Key(IntegerRange(1, 1), "The version of the model language."),
        "topics": Key(MappingOf(TOPIC), "The topics."),
        "externals": Key(MappingOf(EXTERNAL), "The systems outside the model."),
        "flows": Key(MappingOf(FLOW), "The business rules over several services."),
        "procedures": Key(MappingOf(PROCEDURE), "The steps that operations share."),
        "services": Key(MappingOf(SERVICE), "The services."),
        "runtime": Key(RUNTIME, "Facts about the deployment. An absent fact is unknown."),
        "bounds": Key(MODEL_BOUNDS, "The bounds of a search."),
        "$schema": Key(Leaf.TEXT, "The location of the JSON Schema, for editors."),
    },
    extension_prefix="x-",
)
