"""The design decisions behind each service, from which its files are rendered."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, Literal

from benchmarks.company.sagas.specifications import PlatformRole, SagaRole
from benchmarks.company.vocabulary import Entity
from benchmarks.company.wide.specifications import WideAggregate

Step = dict[str, Any]
# How all operations of an aggregate handle concurrent inputs of one key.
Discipline = Literal[
    "atomic_statements",
    "row_lock",
    "snapshot",
    "serializable",
    "optimistic",
    "lease",
    "advisory_lock",
    "partitioned",
    "projection",
    "stateless",
]
# `inbox` inserts first, `checked_inbox` reads first, and `stored_response` also stores the reply.
Deduplication = Literal["none", "inbox", "checked_inbox", "stored_response", "claim"]
InboxScope = Literal["service", "aggregate", "operation"]
MIN_STEP_COUNT = 3
MAX_STEP_COUNT = 20
DEFAULT_PROPERTIES = ("idempotency", "recoverability", "race_freedom")
BLOCK_OPTIONS = ("transaction", "steps", "then", "else", "on_busy", "on_timeout")


@dataclass(frozen=True)
class CompanyOptions:
    """`is_legacy` selects the company of release 36732d9, in the language of that release.

    Without `has_all_facts`, teams omit a few runtime facts. `wide_share` is the share of
    operations that are wide handlers, of which the legacy company has none. `is_tangled` selects
    the company that `tangled.py` describes, and `has_flows` adds the package `sagas`.
    """

    wide_share: float = 0.1
    has_all_facts: bool = False
    has_bugs: bool = True
    is_legacy: bool = False
    is_tangled: bool = False
    has_flows: bool = False


@dataclass
class Topic:
    """`weight` is the Zipf popularity. Only small topics accept publishes without an outbox."""

    name: str
    entity: Entity
    fields: dict[str, Any]
    weight: float
    ordering: Any
    accepts_direct_publish: bool
    publish_order: str | None = None
    identity: str | list[str] = "event_id"
    is_legacy: bool = False


def declare_message_identifiers(fields: dict[str, Any], is_legacy: bool = False) -> dict[str, Any]:
    """Return `fields` as a file declares them. The legacy language has no `namespace`."""
    names = () if is_legacy else fields.keys() & {"event_id", "request_id"}
    return fields | {name: {"namespace": "messages"} for name in names}


@dataclass
class Aggregate:
    """A group of operations that share the tables of one entity.

    `is_serialized` says that they require serialization, so all their effects are protected.
    """

    entity: Entity
    discipline: Discipline
    isolation: str
    inbox_scope: InboxScope
    is_serialized: bool
    has_creator: bool
    added_columns: dict[str, str] = field(default_factory=dict)

    @property
    def table(self) -> str:
        return f"{self.entity.name}_records"

    @property
    def has_version(self) -> bool:
        return self.discipline in ("optimistic", "lease", "projection")

    @property
    def excludes_concurrent_attempts(self) -> bool:
        return self.discipline in ("advisory_lock", "partitioned")

    @property
    def orders_calls(self) -> bool:
        """Whether a requirement forbids that a call is applied after its attempt has ended."""
        return self.is_serialized or self.discipline == "partitioned"


@dataclass
class Handler:
    """One operation. `action` is a key of `OPERATION_VERBS`, and `bug` a key of `BUGS`."""

    name: str
    aggregate: Aggregate
    action: str
    topic: str | None
    fields: dict[str, Any]
    deduplication: Deduplication = "none"
    transition: tuple[str, str] = ("", "")
    prelude: list[Step] = field(default_factory=list)
    calls_before: list[Step] = field(default_factory=list)
    success_steps: list[Step] = field(default_factory=list)
    refusal_steps: list[Step] = field(default_factory=list)
    calls_after: list[Step] = field(default_factory=list)
    lock_lifetime: str | None = None
    fails_on_busy: bool = False
    returns_early: bool = False
    reports_refusal: bool = False
    requirements: dict[str, Any] = field(default_factory=dict)
    facts: dict[str, Any] = field(default_factory=dict)
    bounds: dict[str, int] = field(default_factory=dict)
    call_depth: int = 0
    bug: str | None = None

    @property
    def identity(self) -> str:
        return "event_id" if self.topic else "request_id"

    @property
    def entity_key(self) -> str:
        return f"input.{self.aggregate.entity.key}"

    @property
    def quantity(self) -> str | None:
        """The expression of the input's integer field, if it has one."""
        return next((f"input.{n}" for n, kind in self.fields.items() if kind == "int"), None)

    @property
    def detail(self) -> str:
        """The expression of the input's first string field that is no identifier."""
        names = (n for n, kind in self.fields.items() if kind == "string" and "_id" not in n)
        return f"input.{next(names)}"

    @property
    def is_replayable(self) -> bool:
        return self.topic is None and self.action != "query" and not self.reports_refusal


@dataclass(frozen=True)
class PatternAggregate:
    """An instance of the template `pattern` for the entity whose identifier field is `key`."""

    name: str
    pattern: str
    key: str
    has_bug: bool


@dataclass(frozen=True)
class RenderedAggregate:
    """`operation_facts` and `pools` are sections of `runtime`."""

    tables: dict[str, Any]
    operations: dict[str, dict[str, Any]]
    operation_facts: dict[str, Any]
    pools: dict[str, Any]


@dataclass
class Service:
    """`flow_width` is the longest mapping that the service's authors write on one line."""

    name: str
    team: str
    inbox_scope: InboxScope
    flow_width: int
    is_legacy: bool
    handlers: list[Handler] = field(default_factory=list)
    wide_aggregates: list[WideAggregate] = field(default_factory=list)
    patterns: list[PatternAggregate] = field(default_factory=list)
    saga_roles: list[SagaRole] = field(default_factory=list)
    platform_roles: list[PlatformRole] = field(default_factory=list)
    pools: dict[str, dict[str, Any]] = field(default_factory=dict)
    facts: dict[str, Any] = field(default_factory=dict)
    outbox_ordering: str | None = None
    has_runtime_file: bool = True
    has_key_prefix: bool = True
    comment: str = ""

    def list_coordinator_roles(self) -> list[SagaRole]:
        return [role for role in self.saga_roles if role.stage_index is None]

    def exclude_connection_loss(self) -> None:
        """Declare what calls under a session lock need: without a connection, they would go on."""
        if "connection_loss" in self.facts:
            self.facts["connection_loss"] = "excluded"


def get_default_requirements(handler: Handler) -> dict[str, Any]:
    """Return the requirements that the language gives `handler` without `requires`."""
    if handler.action == "query":
        return {}
    level = "guaranteed" if handler.topic else "resumable"
    return dict.fromkeys(DEFAULT_PROPERTIES, True) | {"recoverability": level}


def iter_blocks(steps: list[Step]) -> Iterator[list[Step]]:
    """Yield `steps` and every list of steps that is nested in it."""
    yield steps
    for step in steps:
        for option in BLOCK_OPTIONS:
            if option in step:
                yield from iter_blocks(step[option])


def iter_steps(steps: list[Step]) -> Iterator[Step]:
    return (step for block in iter_blocks(steps) for step in block)


def list_used_tables(steps: list[Step]) -> list[str]:
    kinds = ("read", "insert", "update", "delete")
    return [step[kind] for step in iter_steps(steps) for kind in kinds if kind in step]


def iter_fragment_steps(handler: Handler) -> Iterator[Step]:
    """Yield the steps that hold the publishes and calls of `handler`."""
    calls = handler.calls_before + handler.calls_after
    return iter_steps(calls + handler.success_steps + handler.refusal_steps)
