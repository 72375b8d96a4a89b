"""Which subscribers continue an operation that publishes before its last write."""

import pytest

from retrycheck.analysis.continuations import find_continuations
from tests.support.models import load_document

KEY = {"key": "input.id"}
READ = {"read": "rows", "as": "found"} | KEY
APPEND = {"insert": "log"} | KEY


def update(**assignments):
    return {"update": "rows", "set": assignments} | KEY


def send_if(condition):
    return {"if": condition, "then": {"publish": "notices", "values": {"id": "input.id"}}}


def fail_if(condition):
    return {"if": condition, "then": {"fail": "refused"}}


ADD = update(a="row.a + 1")
ADD_TO_COPY = update(a="found.a + 2")
LOCKED_READ = READ | {"for_update": True}
LOCK = {"lock": "row", "lifetime": "session", "steps": [ADD]} | KEY
CASES = {
    "other_columns": ([update(a=1)], [update(b=1)], False),
    "additions": ([ADD], [update(a="row.a - 2")], False),
    "addition_to_locked_copy": ([ADD], [{"transaction": [LOCKED_READ, ADD_TO_COPY]}], False),
    "appends": ([APPEND], [APPEND], False),
    "read_of_other_column": ([ADD], [READ, send_if("found.b > 0")], False),
    "failing_publisher": ([READ, fail_if("found.b > 0"), ADD], [ADD], True),
    "failing_subscriber": ([ADD], [READ, fail_if("found.b > 0"), ADD], True),
    "conflicting_insert": ([ADD], [{"insert": "marks"} | KEY, ADD], True),
    "sum_of_absent_row": ([ADD], [READ | {"read": "marks"}, update(b="found.n + 1")], True),
    "failure_at_busy_lock": ([ADD], [LOCK | {"on_busy": {"fail": "busy"}}], False),
    "return_at_busy_lock": ([ADD], [LOCK | {"on_busy": {"return": "ok"}}], True),
    "shared_external": ([ADD, {"call": "psp"} | KEY], [ADD, {"call": "psp"} | KEY], True),
    "assignments": ([update(a=1)], [update(a=2)], True),
    "addition_and_assignment": ([ADD], [update(a=0)], True),
    "addition_to_unlocked_copy": ([ADD], [READ, ADD_TO_COPY], True),
    "tested_copy": (
        [ADD],
        [{"transaction": [LOCKED_READ, ADD_TO_COPY, send_if("found.a > 0")]}],
        True,
    ),
    "addend_from_column": ([ADD], [update(b="row.b + row.a")], True),
    "tested_in_where": ([ADD], [update(b=1) | {"where": "row.a > 0"}], True),
    "tested_by_publisher": ([ADD | {"where": "row.b > 0"}], [update(b=1)], True),
    "insert": ([{"insert": "rows", "on_conflict": "ignore"} | KEY], [update(b=1)], True),
    "delete": ([ADD], [{"delete": "rows"} | KEY], True),
    "read_of_appended_row": ([APPEND], [{"read": "log", "as": "found"} | KEY], True),
}


def has_continuation(later_steps, subscriber_steps, peer_steps=()):
    message = {"fields": {"id": "string"}, "identity": "id"}
    publish = {"publish": "jobs", "values": {"id": "input.id"}}
    tables = {
        "rows": {"key": "id", "columns": {"a": "int", "b": "int"}, "initial": "present"},
        "marks": {"key": "id", "columns": {"n": "int"}},
        "log": {"key": "id", "unique": False},
    }
    operations = {
        "start": {"request": message, "steps": [publish, *later_steps]},
        "work": {"subscribe": "jobs", "steps": subscriber_steps},
        "peer": {"request": message, "steps": list(peer_steps) or {"return": "ok"}},
    }
    document = {
        "topics": {"jobs": message, "notices": message},
        "externals": {"psp": {"idempotency": "by_key"}},
        "services": {"app": {"tables": tables, "operations": operations}},
    }
    service = load_document(document).model.services["app"]
    operations = service.operations
    return bool(find_continuations(operations["app.start"], operations.values(), service.tables))


@pytest.mark.parametrize("name", CASES)
def test_subscriber_continues_only_if_it_can_notice_the_order(name):
    later_steps, subscriber_steps, is_continuation = CASES[name]
    assert has_continuation(later_steps, subscriber_steps) == is_continuation


def test_subscriber_continues_if_a_peer_passes_the_write_on():
    subscriber_steps = [READ, send_if("found.b > 0")]
    assert not has_continuation([ADD], subscriber_steps, [update(b=1)])
    assert has_continuation([ADD], subscriber_steps, [update(b="row.a")])
