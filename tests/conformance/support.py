"""The result of `conform`, and OTLP JSON as the Collector's file exporter writes it."""

import itertools
import json
import os
from typing import NamedTuple

from tests.support.models import REPOSITORY_ROOT

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "examples" / "conformance"
HELPER_DIRECTORY = REPOSITORY_ROOT / "packages" / "otel"
INTERNAL, SERVER, CLIENT, PRODUCER, CONSUMER = range(1, 6)

_NUMBERS = itertools.count(1)


class Result(NamedTuple):
    exit_code: int
    output: str
    error: str

    def list_findings(self, *labels):
        assert self.output, self.error
        findings = json.loads(self.output)["findings"]
        return [
            item for item in findings if item["label"] in (labels or ("mismatch", "unverified"))
        ]

    def list_codes(self, *labels):
        return [f"{item['code']}: {item['subject']}" for item in self.list_findings(*labels)]

    def get_mismatch(self):
        (finding,) = self.list_findings("mismatch")
        assert self.exit_code == 1
        return f"{finding['subject']}: {finding['message']}"


class Span(NamedTuple):
    name: str
    kind: int
    attributes: dict
    children: tuple = ()
    is_error: bool = False
    scope: str = "driver"


def get_service_environment():
    """The environment of a process that imports the helper, without any exporter's settings."""
    environment = {name: value for name, value in os.environ.items() if "OTEL_" not in name}
    return environment | {"PYTHONPATH": str(HELPER_DIRECTORY), "PYTHONDONTWRITEBYTECODE": "1"}


def create_query(text, rows=None, parameters=(), is_error=False, system="postgresql", **attributes):
    attributes |= {"db.system.name": system, "db.query.text": text}
    attributes |= {f"db.query.parameter.{index}": value for index, value in enumerate(parameters)}
    attributes |= {} if rows is None else {"retrycheck.db.affected_rows": rows}
    return Span(text.split()[0], CLIENT, attributes, is_error=is_error)


def create_call(key=None, status=200, method="POST", url="https://psp.test/charges", peer="psp"):
    attributes = {"http.request.method": method, "url.full": url}
    attributes |= {"service.peer.name": peer} if peer else {}
    attributes |= {"http.response.status_code": status} if status else {}
    attributes |= {} if key is None else {"http.request.header.idempotency-key": [key]}
    return Span(method, CLIENT, attributes, is_error=not status or status >= 400)


def create_publish(topic, is_error=False, **attributes):
    attributes |= {"messaging.destination.name": topic}
    return Span(f"send {topic}", PRODUCER, attributes, is_error=is_error)


def create_delivery(*children, topic="orders", message_id="m", is_error=False, **fields):
    """A child that is a string is a query."""
    attributes = {"messaging.destination.name": topic, "messaging.message.id": message_id}
    attributes |= {f"retrycheck.input.{name}": value for name, value in fields.items()}
    return Span(f"process {topic}", CONSUMER, attributes, children, is_error)


def encode_traces(*roots, service="shop"):
    """Each span has a line of its own, and a parent follows its children, as it ends last."""
    lines = []
    for root in roots:
        for scope, span in _iter_spans(root, f"{next(_NUMBERS):032x}", ""):
            resource = {"attributes": _encode_attributes({"service.name": service})}
            scopes = [{"scope": {"name": scope}, "spans": [span]}]
            request = {"resourceSpans": [{"resource": resource, "scopeSpans": scopes}]}
            lines.append(json.dumps(request, separators=(",", ":")) + "\n")
    return "".join(lines)


def _iter_spans(span, trace_id, parent_id):
    span = create_query(span) if isinstance(span, str) else span
    start = next(_NUMBERS)
    for child in span.children:
        yield from _iter_spans(child, trace_id, f"{start:016x}")
    yield (
        span.scope,
        {
            "traceId": trace_id,
            "spanId": f"{start:016x}",
            "parentSpanId": parent_id,
            "name": span.name,
            "kind": span.kind,
            "startTimeUnixNano": str(start),
            "endTimeUnixNano": str(next(_NUMBERS)),
            "attributes": _encode_attributes(span.attributes),
            "status": {"code": 2} if span.is_error else {},
        },
    )


def _encode_attributes(attributes):
    return [{"key": key, "value": _encode_value(value)} for key, value in attributes.items()]


def _encode_value(value):
    if isinstance(value, list):
        return {"arrayValue": {"values": list(map(_encode_value, value))}}
    if isinstance(value, bool):
        return {"boolValue": value}
    return {"intValue": str(value)} if isinstance(value, int) else {"stringValue": value}
