"""Values and masks that exceed a word of the kernel."""

import pytest

from tests.support.models import load_document
from tests.support.runs import get_obligations, run_model


def check_with_kernel(document, name):
    report = run_model(load_document(document), select=(name,), use_rules=False, use_solver=False)
    return get_obligations(report)[name]


def test_product_of_a_witness_beyond_64_bits_is_an_overflow():
    bindings = {f"x{index + 1}": f"x{index} + x{index}" for index in range(15)}
    fields = {"id": "string", "amount": {"int": {"min": 2**49, "max": 2**49 + 1}}}
    steps = [
        {"let": {"x0": "input.amount"} | bindings},
        {"if": "x15 > 100000", "then": {"call": "psp"}},
    ]
    operation = {"request": {"fields": fields, "identity": "id"}, "steps": steps}
    document = {
        "externals": {"psp": {"idempotency": "none"}},
        "services": {"shop": {"operations": {"pay": operation}}},
    }
    assert "overflowed" in check_with_kernel(document, "shop.pay/idempotency").reason


@pytest.mark.parametrize("peer_count", [1, 63])
def test_continuation_that_waits_is_not_confused_with_another_operation(peer_count):
    message = {"fields": {"id": "string"}, "identity": "id"}
    read = {"read": "permits", "key": "input.id", "as": "permit"}
    publish = {"publish": "jobs", "values": {"id": "input.id"}}
    record = {"insert": "orders", "key": "input.id", "on_conflict": "ignore"}
    peer = {"request": message, "steps": {"delete": "permits", "key": "input.id"}}
    operations = {
        "accept": {"request": message, "steps": [read, publish, record]},
        **{f"revoke_{index}": peer for index in range(peer_count)},
        "work": {
            "subscribe": "jobs",
            "steps": [
                read,
                {"if": "not exists(permit)", "then": {"fail": "waiting"}},
                record,
            ],
        },
    }
    tables = {name: {"key": "id", "initial": "absent"} for name in ("orders", "permits")}
    facts = {"delivery": "at_least_once", "routing": "round_robin"}
    document = {
        "topics": {"jobs": message},
        "services": {"shop": {"tables": tables, "operations": operations}},
        "runtime": {"operations": {"shop.work": facts}},
    }
    obligation = check_with_kernel(document, "shop.accept/recoverability")
    assert obligation.verdict == "proven", obligation.reason
