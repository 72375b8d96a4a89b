"""Flows over a chain of calls or topics, up to the limit of 48 operations and past it."""

import pytest

from tests.intent.test_call_chains import decide_chain
from tests.support.models import load_document
from tests.support.runs import run_model

MESSAGE = {"fields": {"id": "string"}, "identity": "id"}


def check_chain(operation_count, has_topics):
    """Return the verdict and the cause of a flow whose last operation charges."""
    topics, services = {"topic0": MESSAGE}, {}
    for index in range(operation_count):
        is_subscriber = has_topics or not index
        source = {"subscribe": f"topic{index}"} if is_subscriber else {"request": MESSAGE}
        if index == operation_count - 1:
            step = {"call": "psp", "key": "input.id", "counts": {"payment.paid": "input.id"}}
        elif has_topics:
            topics[f"topic{index + 1}"] = MESSAGE
            step = {"publish": f"topic{index + 1}", "values": {"id": "input.id"}}
        else:
            step = {"call": f"service{index + 1}.run", "values": {"id": "input.id"}}
        services[f"service{index}"] = {"operations": {"run": source | {"steps": step}}}
    facts = {f"service{index}.run": {"delivery": "at_least_once"} for index in range(len(topics))}
    document = {
        "topics": topics,
        "externals": {"psp": {"idempotency": "by_key", "once_per": "step"}},
        "flows": {"payment": {"key": "id", "counters": "paid", "invariant": "row.paid <= 1"}},
        "services": services,
        "runtime": {"operations": facts},
    }
    (obligation,) = run_model(load_document(document), select=("payment/*",)).obligations
    return obligation.verdict, obligation.cause


@pytest.mark.parametrize("has_topics", [False, True])
def test_chain_that_needs_all_slots_of_the_kernel_is_proven(has_topics):
    assert check_chain(21, has_topics) == ("proven", None)


@pytest.mark.parametrize("has_topics", [False, True])
def test_chain_past_the_limit_is_refused(has_topics):
    assert check_chain(49, has_topics) == ("unknown", "unsupported_feature")


def test_chain_of_the_most_operations_is_proven():
    assert check_chain(48, has_topics=True) == ("proven", None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it exceeds the kernel's inputs")
def test_chain_of_the_most_calls_is_proven(monkeypatch):
    assert decide_chain(48, "order_id", 2_000, monkeypatch).verdict == "proven"
