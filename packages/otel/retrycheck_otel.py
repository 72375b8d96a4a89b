"""Records what `retrycheck conform` needs and stock OpenTelemetry instrumentation omits.

Keys, parameters and input fields are recorded as digests, since only their equality matters.
"""

import contextlib
import enum
import functools
import hashlib
import re
from collections.abc import Iterator, Mapping
from typing import Any

from opentelemetry import trace
from opentelemetry.trace import Span, SpanKind

_TRACER = trace.get_tracer("retrycheck_otel")
_PSYCOPG2_LEVELS = {1: "READ COMMITTED", 2: "REPEATABLE READ", 3: "SERIALIZABLE"}
_SERVER_MEMBERS = {"server.address": "host", "server.port": "port", "db.namespace": "dbname"}
_PARAMETER_KEYWORDS = ("params", "params_seq", "vars", "vars_list", "args")
_CONTROL_STATEMENT = re.compile(
    r"\s*(?:(?P<begin>BEGIN|START)\b.*|(?:COMMIT|END|ROLLBACK|ABORT)(?: WORK)?[\s;]*)",
    re.IGNORECASE,
)
# These run SQL, or end a transaction, in a way that is not recorded.
_UNTRACED_CONNECTION_METHODS = ("query", "reset", "set_isolation_level", "tpc_begin", "select_db")
_UNTRACED_CURSOR_METHODS = ("callproc", "copy", "copy_expert", "copy_from")


def compute_digest(value: object) -> str:
    if isinstance(value, enum.Enum):
        value = value.value if isinstance(value, str | int) else value.name
    text = str(value).lower() if isinstance(value, bool) else str(value)
    return f"sha256:{hashlib.sha256(text.encode(errors='replace')).hexdigest()[:16]}"


def record_attempt(operation: str) -> contextlib.AbstractContextManager[Span]:
    """Open the span of a handler that no instrumentation wraps, such as a poller."""
    return _start_span(operation, SpanKind.INTERNAL, {"retrycheck.operation": operation})


def record_delivery(topic: str, message_id: str) -> contextlib.AbstractContextManager[Span]:
    attributes = {
        "messaging.operation.type": "process",
        "messaging.destination.name": topic,
        "messaging.message.id": message_id,
    }
    return _start_span(f"process {topic}", SpanKind.CONSUMER, attributes)


def record_acknowledgement() -> contextlib.AbstractContextManager[Span]:
    attributes = {"messaging.operation.type": "settle", "messaging.operation.name": "ack"}
    return _start_span("ack", SpanKind.CLIENT, attributes)


def record_publish(
    topic: str, identity: object = None, message_type: str = ""
) -> contextlib.AbstractContextManager[Span]:
    attributes = {
        "messaging.operation.type": "send",
        "messaging.destination.name": topic,
        "retrycheck.message": message_type,
        "retrycheck.key": _format_key(identity),
    }
    return _start_span(f"send {topic}", SpanKind.PRODUCER, attributes)


def record_step(
    kind: str, target: str, key: object = None
) -> contextlib.AbstractContextManager[Span]:
    """`kind` is `call`, `lookup`, `lock` or `unlock`. `target` is a name of the model."""
    attributes = {
        "retrycheck.step": kind,
        "retrycheck.target": target,
        "retrycheck.key": _format_key(key),
    }
    return _start_span(f"{kind} {target}", SpanKind.CLIENT, attributes)


def set_input(fields: Mapping[str, object]) -> None:
    """Call while the span of the attempt is current."""
    attributes = {f"retrycheck.input.{name}": compute_digest(fields[name]) for name in fields}
    trace.get_current_span().set_attributes(attributes)


def set_status(status: str) -> None:
    """Say which `return` of the model the attempt takes."""
    trace.get_current_span().set_attribute("retrycheck.status", status)


def set_request_key(span: Span, request: Any) -> None:
    """A `request_hook` for the instrumentation of requests or httpx."""
    span.set_attribute("retrycheck.key", _format_key(request.headers.get("Idempotency-Key")))


def trace_engine(engine: Any) -> None:
    """Record the transactions and the queries of an SQLAlchemy engine."""
    from sqlalchemy import event

    def get_recorder(connection: Any) -> _Recorder:
        return _Recorder(connection.connection.dbapi_connection, engine.dialect.name)

    def record_begin(connection: Any) -> None:
        level = connection.get_execution_options().get("isolation_level")
        if not _is_autocommit(connection.connection.dbapi_connection):
            level = level or connection.default_isolation_level
            get_recorder(connection).record_control(f"BEGIN ISOLATION LEVEL {level}")

    def record_query(
        connection: Any, cursor: Any, text: str, parameters: Any, _: Any, is_many: bool
    ) -> None:
        has_rows = is_many and isinstance(parameters, list)
        get_recorder(connection).record_rows(text, parameters if has_rows else [parameters], cursor)

    def commit(connection: Any) -> None:
        # The event `commit` precedes the commit, and so does not tell whether it fails.
        driver_connection = getattr(connection, "dbapi_connection", connection)
        with _Recorder(driver_connection, engine.dialect.name).record_query("COMMIT"):
            original_commit(connection)

    def record_error(context: Any) -> None:
        if context.connection is not None and not context.connection.invalidated:
            recorder = get_recorder(context.connection)
            with recorder.record_query(context.statement or "ROLLBACK", context.parameters) as span:
                span.set_attribute("error.type", type(context.original_exception).__name__)

    event.listen(engine, "begin", record_begin)
    original_commit, engine.dialect.do_commit = engine.dialect.do_commit, commit
    event.listen(engine, "rollback", lambda item: get_recorder(item).record_control("ROLLBACK"))
    event.listen(engine, "after_cursor_execute", record_query)
    event.listen(engine, "handle_error", record_error)


class _Recorder:
    def __init__(self, connection: Any, system: str) -> None:
        self._attributes = {
            "db.system.name": system,
            "retrycheck.db.connection": str(id(connection)),
        }
        # psycopg and psycopg2 have the address in `info`, and PyMySQL on the connection.
        source = (
            None
            if getattr(connection, "closed", False)
            else getattr(connection, "info", connection)
        )
        self._server = {
            name: str(getattr(source, member, "")) for name, member in _SERVER_MEMBERS.items()
        }
        # PyMySQL has the name of the database in `db`, as bytes once it has connected.
        if name := getattr(source, "db", None):
            self._server["db.namespace"] = _decode_text(name)

    def record_control(self, text: str) -> None:
        with self.record_query(text):
            pass

    def record_rows(self, text: str, rows: list[Any], cursor: Any) -> None:
        """Record a query that has ended, once for the parameters of each row."""
        for row in rows:
            with self.record_query(text, row, cursor if len(rows) == 1 else None):
                pass

    @contextlib.contextmanager
    def record_query(self, text: str, parameters: Any = None, cursor: Any = None) -> Iterator[Span]:
        if not isinstance(parameters, Mapping):
            parameters = dict(enumerate(parameters)) if isinstance(parameters, list | tuple) else {}
        items = parameters.items()
        attributes = {f"db.query.parameter.{name}": compute_digest(value) for name, value in items}
        attributes |= self._attributes | self._server | {"db.query.text": text}
        with _start_span(" ".join(text.split()[:1]), SpanKind.CLIENT, attributes) as span:
            yield span
            if cursor is not None and cursor.rowcount >= 0:
                span.set_attribute("retrycheck.db.affected_rows", cursor.rowcount)


class _Proxy:
    def __init__(self, target: Any, **members: Any) -> None:
        vars(self).update(members, _target=target)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._target, name)

    def __setattr__(self, name: str, value: Any) -> None:
        if name in vars(self):
            vars(self)[name] = value
        else:
            setattr(self._target, name, value)


class TracedConnection(_Proxy):
    """Wraps a connection of psycopg, psycopg2 or PyMySQL. `system` is `postgresql` or `mysql`."""

    def __init__(self, connection: Any, system: str) -> None:
        super().__init__(connection, _recorder=_Recorder(connection, system), _is_open=False)

    def __enter__(self) -> "TracedConnection":
        self._target.__enter__()
        # The block of psycopg2 is a transaction even in autocommit mode.
        if hasattr(self._target, "set_session") and self._target.autocommit:
            self._record_begin()
        return self

    def __exit__(self, error_type: Any, *details: Any) -> Any:
        # Only the drivers for PostgreSQL commit here.
        is_committed = error_type is None and not getattr(self._target, "closed", True)
        with self._record_end("COMMIT" if is_committed else "ROLLBACK"):
            return self._target.__exit__(error_type, *details)

    def __getattr__(self, name: str) -> Any:
        if name in _UNTRACED_CONNECTION_METHODS and hasattr(self._target, name):
            self._record_unknown_call(name)
        if name == "autocommit" and hasattr(self._target, "get_autocommit"):
            return self._set_autocommit
        if name in ("ping", "connect") and hasattr(self._target, "thread_id"):
            return functools.partial(self._record_reconnection, getattr(self._target, name))
        return super().__getattr__(name)

    def cursor(self, *arguments: Any, **options: Any) -> "_TracedCursor":
        return _TracedCursor(self._target.cursor(*arguments, **options), _connection=self)

    def execute(self, query: Any, parameters: Any = None, **options: Any) -> Any:
        cursor = self.cursor()
        cursor.execute(query, parameters, **options)
        return cursor

    def commit(self) -> None:
        with self._record_end("COMMIT"):
            self._target.commit()

    def rollback(self) -> None:
        with self._record_end("ROLLBACK"):
            self._target.rollback()

    def close(self) -> None:
        with self._record_end("ROLLBACK"):
            self._target.close()

    def begin(self) -> None:
        """MySQL commits the open transaction."""
        with self._record_end("COMMIT"):
            self._target.begin()
        self._record_begin()

    @contextlib.contextmanager
    def transaction(self, *arguments: Any, **options: Any) -> Iterator[Any]:
        """The block of psycopg, which is a savepoint inside a transaction."""
        is_nested, block = self._is_open, None
        self._record_begin()
        try:
            with self._target.transaction(*arguments, **options) as block:
                yield block
        except BaseException:
            # psycopg sets the status before it sends the COMMIT.
            self._record_block_end(block, is_nested, is_failed=True)
            raise
        self._record_block_end(block, is_nested, is_failed=False)

    def _record_block_end(self, block: Any, is_nested: bool, is_failed: bool) -> None:
        is_committed = block is not None and block.status.name == "COMMITTED"
        if not is_nested:
            with self._record_end("COMMIT" if is_committed else "ROLLBACK") as span:
                if span is not None and is_committed and is_failed:
                    span.set_attribute("error.type", "commit")
        elif is_failed or not is_committed:
            self._recorder.record_control("ROLLBACK TO SAVEPOINT")

    def _set_autocommit(self, value: bool) -> None:
        """MySQL commits the open transaction when autocommit is turned on."""
        is_committed = value and not self._target.get_autocommit()
        with self._record_end("COMMIT") if is_committed else contextlib.nullcontext():
            self._target.autocommit(value)

    def _record_reconnection(self, method: Any, *arguments: Any, **options: Any) -> Any:
        """A new session of PyMySQL has neither the transaction nor the settings of the last."""
        # Each handshake has a new random `salt`, while a restarted server reuses thread ids.
        salt = getattr(self._target, "salt", None)
        try:
            return method(*arguments, **options)
        finally:
            if getattr(self._target, "salt", None) != salt:
                with self._record_end("ROLLBACK"):
                    pass
                self._recorder.record_control("DISCARD ALL")

    def _record_unknown_call(self, name: str) -> None:
        """`conform` does not understand this text, and so leaves the attempt unverified."""
        self._recorder.record_control(f"CALL {name}()")

    def _format_query(self, query: Any) -> str:
        return _decode_text(query.as_string(self._target) if hasattr(query, "as_string") else query)

    def _record_query(self, query: Any, parameters: Any, cursor: Any) -> Any:
        if control := _CONTROL_STATEMENT.fullmatch(text := self._format_query(query)):
            self._is_open = bool(control["begin"])
        elif not _is_autocommit(self._target):
            self._record_begin()
        return self._recorder.record_query(text, parameters, cursor)

    def _record_begin(self) -> None:
        if not self._is_open:
            level = getattr(self._target, "isolation_level", None)
            name = getattr(level, "name", _PSYCOPG2_LEVELS.get(level, "")).replace("_", " ")
            self._recorder.record_control(f"BEGIN ISOLATION LEVEL {name}" if name else "BEGIN")
            self._is_open = True

    def _record_end(self, text: str) -> Any:
        was_open, self._is_open = self._is_open, False
        return self._recorder.record_query(text) if was_open else contextlib.nullcontext()


class _TracedCursor(_Proxy):
    def __enter__(self) -> "_TracedCursor":
        self._target.__enter__()
        return self

    def __exit__(self, *details: Any) -> Any:
        return self._target.__exit__(*details)

    def __iter__(self) -> Iterator[Any]:
        return iter(self._target)

    def __next__(self) -> Any:
        return next(self._target)

    def __getattr__(self, name: str) -> Any:
        if name in _UNTRACED_CURSOR_METHODS and hasattr(self._target, name):
            self._connection._record_unknown_call(name)
        return self._connection if name == "connection" else super().__getattr__(name)

    def stream(self, query: Any, parameters: Any = None, **options: Any) -> Iterator[Any]:
        parameters = _pop_parameters(parameters, options)
        with self._connection._record_query(query, parameters, None):
            pass
        yield from self._target.stream(query, parameters, **options)

    def execute(self, query: Any, parameters: Any = None, **options: Any) -> Any:
        parameters = _pop_parameters(parameters, options)
        with self._connection._record_query(query, parameters, self._target):
            result = self._target.execute(query, parameters, **options)
        return self if result is self._target else result

    def executemany(self, query: Any, rows: Any = None, **options: Any) -> Any:
        connection, rows = self._connection, list(_pop_parameters(rows, options) or ())
        if not rows:
            return self._target.executemany(query, rows, **options)
        with connection._record_query(query, rows[0], self._target if len(rows) == 1 else None):
            result = self._target.executemany(query, rows, **options)
        connection._recorder.record_rows(connection._format_query(query), rows[1:], None)
        return result


def _pop_parameters(parameters: Any, options: dict[str, Any]) -> Any:
    """Each driver has its own keyword for the parameters of a query."""
    return next((options.pop(name) for name in _PARAMETER_KEYWORDS if name in options), parameters)


def _decode_text(text: object) -> str:
    return str(text.decode(errors="replace") if isinstance(text, bytes) else text)


def _is_autocommit(connection: Any) -> bool:
    """PyMySQL's `autocommit` is a method. SQLAlchemy sets that of the driver in each such mode."""
    if hasattr(connection, "get_autocommit"):
        return bool(connection.get_autocommit())
    return bool(getattr(connection, "autocommit", False))


def _format_key(key: object) -> str:
    return "" if key is None else compute_digest(key)


def _start_span(
    name: str, kind: SpanKind, attributes: Mapping[str, str]
) -> contextlib.AbstractContextManager[Span]:
    return _TRACER.start_as_current_span(name, kind=kind, attributes=attributes)
