"""Read the events of a span from its attributes."""

import functools
import hashlib
import re
import sys
from collections.abc import Iterable
from typing import NamedTuple

from retrycheck.conformance.bindings import Bindings, OutboxBinding, matches_any
from retrycheck.conformance.findings import format_names
from retrycheck.conformance.traces.operands import Operand
from retrycheck.conformance.traces.queries import Statement, parse_query

SERVER, CLIENT, PRODUCER, CONSUMER = 2, 3, 4, 5
TABLE_KINDS = ("read", "insert", "update", "delete")
WORK_KINDS = ("insert", "update", "delete", "publish", "call")
NO_STATEMENT = Statement("")
_FAILED_STATEMENT = Statement("error")

Attributes = dict[str, str]

_SQL_SYSTEMS = {"postgresql": False, "cockroachdb": False, "mysql": True, "mariadb": True}
_KEY_ATTRIBUTES = (
    "retrycheck.key",
    "http.request.header.idempotency-key",
    "http.request.header.idempotency_key",
    "rpc.grpc.request.metadata.idempotency-key",
)
_REDIS_OPERATIONS = {
    **dict.fromkeys(("PUBLISH", "SPUBLISH", "XADD"), "send"),
    **dict.fromkeys(("XREAD", "XREADGROUP", "XCLAIM", "XAUTOCLAIM", "XPENDING"), "receive"),
    "XACK": "ack",
}
_ACKNOWLEDGING_VERBS = ("ack", "acknowledge", "complete", "commit", "delete")
_RETURNING_VERBS = ("nack", "abandon", "modack", "renew", "defer")
# A driver's spans without a statement, such as `sql.rows` and `pg-pool.connect`.
_DRIVER_SPAN = re.compile(
    r"(?:.*[ ./_-])?(?:(?P<end>commit|rollback)|begin(?:_?tx)?|connect(?:ion)?|ping|close|rows"
    r"|reset_session|acquire|release|prepare|cursor|fetch\w*|transaction)",
    re.IGNORECASE,
)
_MAX_BATCH_LENGTH = 1000
_URL_PATTERN = re.compile(r"(?:\w+://)?(?:[^/@]*@)?([^/?#]*)([^?#]*)")
_MAX_CACHED_ADDRESSES = 4096


class Event(NamedTuple):
    """What one span did, without the values that differ between inputs.

    `kind` is a step's, or `begin`, `commit`, `rollback`, `unlock`, `acknowledge` or `unknown`.
    `target` is a table of the database, or the model's name of a topic, a callee or a lock.
    `mode` is that of `statement`, `lookup` or `call`, or the type of a message. `outcome` is that
    of a call, a returned status, or `true` or `false` for whether a row or a lock was obtained.
    `isolation` is empty outside a transaction. `literals` has the attribute's name and the value of
    each recorded parameter, which is empty unless it is a literal of the model. `has_key` is `None`
    if it was not recorded.
    """

    kind: str
    target: str = ""
    mode: str = ""
    outcome: str = ""
    is_error: bool = False
    isolation: str = ""
    statement: Statement = NO_STATEMENT
    literals: tuple[tuple[str, str], ...] = ()
    has_key: bool | None = None
    has_several_rows: bool = False

    @property
    def is_plain_read(self) -> bool:
        return self.kind == "read" and not self.mode

    def get_literal(self, clause: str, column: str) -> str:
        """Return the literal that the statement has for `column` in `clause`, if it is known."""
        statement = self.statement
        operands = {"where": statement.equalities, "set": statement.assignments}
        operand = operands.get(clause, statement.values).get(column)
        literal = self.resolve_literal(operand) if operand else ""
        return "" if literal == "null" else literal

    def resolve_literal(self, operand: Operand) -> str:
        if operand.kind == "literal":
            return operand.text
        return next((value for name, value in self.literals if name == operand.text), "")

    def has_other_value(self, operand: Operand | None) -> bool:
        """Return whether `operand` is computed, or was recorded and is no literal of the model."""
        if operand is None:
            return False
        return operand.kind in ("expression", "query") or (operand.text, "") in self.literals

    def format_step(self) -> str:
        return f"{self.kind} {self.target}".strip()

    def format_details(self) -> str:
        words = [self.format_step()]
        if columns := sorted(self.statement.condition_columns):
            words.append(f"where {format_names(columns)}")
        if self.kind == "insert":
            words.append(f"on_conflict {self.mode}" * (self.mode != "fail"))
        elif self.kind != "call":
            words.append(self.isolation if self.kind == "begin" else self.mode)
        if self.kind in TABLE_KINDS:
            words.append({"true": "=> a row", "false": "=> no row"}.get(self.outcome, ""))
        elif self.outcome:
            words.append(f"=> {self.outcome}")
        return " ".join(filter(None, (*words, "=> error" * self.is_error)))


def read_outbox_row(event: Event, outbox: OutboxBinding, bindings: Bindings) -> tuple[str, str]:
    """Return the topic and the message type of the row that `event` inserts, or empty strings."""
    address = event.get_literal("values", outbox.topic_column.lower())
    topic = bindings.find_topic(address) if address else outbox.topic
    message = event.get_literal("values", outbox.message_column.lower())
    return topic, bindings.find_message(topic, message)


def normalize_literal(text: str) -> str:
    """Return one spelling for `in-progress` and `IN_PROGRESS`."""
    return re.sub(r"(?<=\w)[- ](?=\w)", "_", text).lower()


def compute_digest(text: str) -> str:
    return f"sha256:{hashlib.sha256(text.encode(errors='replace')).hexdigest()[:16]}"


def is_same_value(first: str, second: str) -> bool:
    """Either can be a digest."""
    return first == second or first == compute_digest(second) or compute_digest(first) == second


def get_attribute(attributes: Attributes, *names: str) -> str:
    for name in names:
        if name in attributes:
            return attributes[name]
    return ""


def get_key(attributes: Attributes) -> str | None:
    return next((attributes[name] for name in _KEY_ATTRIBUTES if name in attributes), None)


def get_status_code(attributes: Attributes) -> str:
    return get_attribute(attributes, "http.response.status_code", "http.status_code")


def get_server(attributes: Attributes) -> str:
    """Return the address and the name of the database of a query, as far as they are recorded."""
    host = get_attribute(attributes, "server.address", "net.peer.name")
    port = get_attribute(attributes, "server.port", "net.peer.port")
    name = get_attribute(attributes, "db.namespace", "db.name")
    return host and sys.intern(f"{host}:{port}/{name}")


def get_destination(attributes: Attributes) -> str:
    names = ("messaging.destination.template", "messaging.destination.name")
    return get_attribute(attributes, *names, "messaging.destination")


class EventReader:
    """`literals` are those of the model, which a parameter can hold as text or as a digest."""

    def __init__(self, bindings: Bindings, literals: Iterable[str]) -> None:
        self._bindings = bindings
        # Whether a query is of MySQL, for each dialect that one has.
        self.dialects = set[bool]()
        self.literals = {
            form: literal
            for literal in (*literals, "true", "false")
            for name in (literal, literal.replace("-", "_"))
            for text in (name, name.upper(), name.title())
            for form in (text, compute_digest(text))
        }
        self.find_topic = functools.lru_cache(_MAX_CACHED_ADDRESSES)(bindings.find_topic)
        self._find_callee = functools.lru_cache(_MAX_CACHED_ADDRESSES)(self._match_callee)
        self._is_ignored = functools.lru_cache(_MAX_CACHED_ADDRESSES)(self._match_ignored)

    def read_events(
        self, name: str, kind: int, attributes: Attributes, is_error: bool
    ) -> tuple[Event, ...]:
        """Adds the constants of a query to `attributes`."""
        events = self._read_events(name, kind, attributes, is_error)
        size = get_attribute(attributes, "db.operation.batch.size", "messaging.batch.message_count")
        is_repeated = len(events) == 1 and events[0].kind in WORK_KINDS and size.isdecimal()
        return events * min(int(size[:9]), _MAX_BATCH_LENGTH) if is_repeated else events

    def _read_events(
        self, name: str, kind: int, attributes: Attributes, is_error: bool
    ) -> tuple[Event, ...]:
        step = attributes.get("retrycheck.step")
        system = get_attribute(attributes, "db.system.name", "db.system")
        operation = get_attribute(attributes, "messaging.operation.type", "messaging.operation")
        target = attributes.get("retrycheck.target", "")
        if step in ("lock", "unlock"):
            outcome = attributes.get("retrycheck.lock.acquired", "")
            return (Event(step, target, "", outcome, is_error),)
        if step not in (None, "call", "lookup"):
            return (Event("unknown", mode=f"the `retrycheck.step` {step[:40]}"),)
        if step is None and system in _SQL_SYSTEMS:
            return self._read_query(name, attributes, _SQL_SYSTEMS[system], is_error)
        destination = get_destination(attributes)
        if system == "redis" and step is None and not operation:
            text = get_attribute(attributes, "db.query.text", "db.statement") or name
            command, argument, *_ = *text.split(), "", ""
            operation = _REDIS_OPERATIONS.get(command.upper(), "")
            destination = destination or argument.strip("?")
        if operation in ("settle", "ack"):
            verb = attributes.get("messaging.operation.name", operation).lower()
            if verb in _ACKNOWLEDGING_VERBS:
                return (Event("acknowledge"),)
            return (Event("unknown", mode=f"the settlement {verb}"),) * (
                verb not in _RETURNING_VERBS
            )
        if operation in ("receive", "process", "create"):
            return ()
        if kind == PRODUCER or operation in ("send", "publish"):
            topic = self.find_topic(destination)
            message = self._bindings.find_message(topic, attributes.get("retrycheck.message", ""))
            event = Event("publish", topic, message, is_error=is_error)
            return () if self._is_ignored("topics", topic) else (event,)
        has_url = not kind and get_attribute(attributes, "url.full", "http.url")
        if kind == CLIENT or step or system or has_url:
            return self._read_call(name, attributes, is_error)
        return ()

    def _read_query(
        self, name: str, attributes: Attributes, is_mysql: bool, is_error: bool
    ) -> tuple[Event, ...]:
        text = get_attribute(attributes, "db.query.text", "db.statement", "db.operation.name")
        if not text.strip():
            if not (match := _DRIVER_SPAN.fullmatch(name)):
                return (Event("unknown", mode=f"the query {name[:40]} without its text"),)
            text = match["end"] or ""
        self.dialects.add(is_mysql)
        statements, constants = parse_query(text, is_mysql)
        attributes.update(constants)
        count = get_attribute(
            attributes, "retrycheck.db.affected_rows", "db.response.returned_rows"
        )
        events = []
        for statement in statements:
            kind, target = statement.kind, statement.target
            if target and self._is_ignored("functions" if kind == "unknown" else "tables", target):
                continue
            has_count = count.isdecimal() and len(statements) == 1 and not statement.is_aggregate
            has_count &= kind == "read" or "retrycheck.db.affected_rows" in attributes
            # The count of a MySQL upsert does not tell whether its condition held.
            has_count &= kind in TABLE_KINDS and not (is_mysql and statement.mode == "update")
            outcome = ("false" if count == "0" else "true") if has_count else ""
            literals = tuple(
                (key, self.literals.get(attributes[key], ""))
                for key in statement.attribute_names
                if attributes.get(key, "?") != "?"
            )
            default_level = "mysql_repeatable_read" if is_mysql else "read_committed"
            isolation = default_level if kind in ("begin", "isolation") else ""
            has_several_rows = has_count and kind != "read" and count not in ("0", "1")
            header = (kind, target, statement.mode, outcome, is_error, isolation)
            events.append(Event(*header, statement, literals, None, has_several_rows))
        # Any error ends a transaction of PostgreSQL, also that of a statement which is ignored.
        if is_error and not events:
            return (Event("error", is_error=True, statement=_FAILED_STATEMENT),)
        return tuple(events)

    def _read_call(self, name: str, attributes: Attributes, is_error: bool) -> tuple[Event, ...]:
        method = get_attribute(attributes, "http.request.method", "http.method")
        peer = get_attribute(attributes, "retrycheck.target", "service.peer.name", "peer.service")
        host, path = _URL_PATTERN.findall(get_attribute(attributes, "url.full", "http.url"))[0]
        host = host or get_attribute(attributes, "server.address", "net.peer.name")
        system = get_attribute(attributes, "rpc.service", "db.system.name", "db.system")
        address = f"{method} {host}{path}" if method else f"{system} {name}".strip()
        target = attributes.get("retrycheck.target") or self._find_callee(address) or peer
        if self._is_ignored("calls", target or address):
            return ()
        code = get_status_code(attributes) or attributes.get("rpc.grpc.status_code", "")
        outcome = attributes.get("retrycheck.outcome", "")
        if not outcome and (binding := self._bindings.calls.get(target)):
            patterns = sorted(binding.outcomes, key=lambda pattern: not pattern.isdecimal())
            outcome = next((binding.outcomes[p] for p in patterns if matches_any(code, p)), "")
        if not outcome and (is_error or (method and code >= "400")):
            outcome = "timeout"
        mode = attributes.get("retrycheck.step") or ("" if method in ("GET", "HEAD") else "call")
        key = get_key(attributes)
        has_key = None if key is None else bool(key)
        target = target or (f"{method} {host}" if method else address)
        return (Event("call", target, mode, outcome, has_key=has_key),)

    def _match_callee(self, address: str) -> str:
        calls = self._bindings.calls
        return next((name for name in calls if matches_any(address, calls[name].match)), "")

    def _match_ignored(self, member: str, name: str) -> bool:
        return matches_any(name, getattr(self._bindings.ignore, member))
