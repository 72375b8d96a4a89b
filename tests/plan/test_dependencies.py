"""What a verdict needs of other operations."""

import itertools
import random

import pytest
import yaml

from retrycheck.analysis.key_patterns import Origin, iter_overlapping_pairs, relate_keys
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.run import Pipeline
from tests.support.models import REPOSITORY_ROOT, load_document, load_path, read_expected_verdicts
from tests.support.runs import get_obligations, get_verdicts, run_model

CALLER = """
topics:
  orders: {fields: {order_id: string, is_rush: bool}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: order_id, bookkeeping: true, initial: absent}
      orders: {key: order_id, columns: {status: [open, cancelled], route: string}, initial: present}
    operations:
      dispatch: {subscribe: orders, steps: STEPS}
      edit:
        request: {fields: {order_id: string, route: string}, identity: [order_id, route]}
        steps: [{update: orders, key: input.order_id, set: {status: cancelled, route: input.route}}]
  depot:
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{call: psp, key: input.order_id}, {call: carrier, key: input.order_id}]
runtime:
  operations:
    shop.dispatch: {delivery: at_least_once, early_inputs: excluded}
"""
CALL = "{call: depot.ship, values: {order_id: input.order_id}}"
READ_INBOX = "{read: inbox, key: input.order_id, as: seen}, {if: exists(seen), then: {return: ok}}"
READ_ORDER = "{read: orders, key: input.order_id, as: order}"


def check_obligation(text, obligation_id, **options):
    report = run_model(load_document(yaml.safe_load(text)), select=(obligation_id,), **options)
    return get_obligations(report)[obligation_id]


@pytest.mark.parametrize("use_rules", [True, False])
@pytest.mark.parametrize(
    ("is_repeated", "steps"),
    [
        (True, CALL),
        (True, f"{{if: input.is_rush, then: {CALL}}}"),
        (
            True,
            f"{READ_INBOX}, {CALL}, {{insert: inbox, key: input.order_id, on_conflict: ignore}}",
        ),
        (False, f"{READ_ORDER}, {{if: order.status == open, then: {CALL}}}"),
        (False, f"{READ_ORDER}, {{call: depot.ship, values: {{order_id: order.route}}}}"),
        (False, "{call: depot.ship, values: {order_id: fresh()}}"),
        (False, f"{CALL[:-1]}, on_timeout: [], reconciles: true}}"),
    ],
)
def test_a_resumable_callee_suffices_only_if_the_request_is_repeated(is_repeated, steps, use_rules):
    text = CALLER.replace("STEPS", f"[{steps}]")
    obligation = check_obligation(text, "shop.dispatch/recoverability", use_rules=use_rules)
    assert obligation.verdict == ("proven" if is_repeated else "unknown")
    assert ("depot.ship is atomic" in obligation.reason) != is_repeated


LOCK_CYCLE = """
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {is_booked: bool}, initial: present}
    operations:
      dispatch:
        request: &request {fields: {order_id: string}, identity: order_id}
        steps: STEPS
      confirm:
        request: *request
        steps: {update: orders, key: input.order_id, set: {is_booked: true}}
  depot:
    operations:
      ship: {request: *request, steps: {call: shop.confirm, values: {order_id: input.order_id}}}
"""


@pytest.mark.parametrize(
    ("verdict", "steps"),
    [
        ("unknown", f"{{transaction: [{READ_ORDER[:-1]}, for_update: true}}, {CALL}]}}"),
        ("proven", f"{{transaction: [{READ_ORDER}, {CALL}]}}"),
        ("proven", f"{{transaction: [{READ_ORDER[:-1]}, for_update: true}}]}}, {CALL}"),
    ],
)
def test_a_callee_must_not_wait_for_its_caller_through_another_service(verdict, steps):
    text = LOCK_CYCLE.replace("STEPS", f"[{steps}]")
    obligation = check_obligation(text, "shop.dispatch/recoverability")
    assert obligation.verdict == verdict
    assert ("shop.confirm/avoids_lock" in obligation.reason) == (verdict == "unknown")


FORWARDED_NULL = """
topics:
  first: &message {fields: {order_id: string, customer: string}, identity: order_id}
  second: *message
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: first, values: {order_id: input.order_id, customer: VALUE}}
  relay:
    operations:
      forward:
        subscribe: first
        steps: {publish: second, values: {order_id: input.order_id, customer: input.customer}}
  billing:
    operations:
      charge: {subscribe: second, steps: {call: psp, key: [input.order_id, input.customer]}}
"""


@pytest.mark.parametrize(("value", "verdict"), [("null", "unknown"), ("guest", "proven")])
def test_null_is_followed_through_a_forwarding_operation(value, verdict):
    text = FORWARDED_NULL.replace("VALUE", value)
    assert check_obligation(text, "billing.charge/idempotency").verdict == verdict


SENDERS = """
topics:
  placed: &event
    fields: {event_id: {namespace: messages}, order_id: string, amount: int}
    identity: event_id
  cancelled: *event
  entries: {fields: {entry_id: string, amount: int}, identity: entry_id}
externals:
  psp: {idempotency: by_key}
services:
  first:
    operations:
      post: {subscribe: placed, steps: {publish: entries, values: {entry_id: KEY, amount: 1}}}
  second:
    operations:
      post: {subscribe: TOPIC, steps: {publish: entries, values: {entry_id: KEY, amount: AMOUNT}}}
  billing:
    operations:
      charge: {subscribe: entries, steps: {call: psp, key: [input.entry_id, input.amount]}}
"""
SENDER_CASES = [
    ("input.order_id", "cancelled", "2", "unknown"),
    ("input.order_id", "cancelled", "1", "proven"),
    ("input.event_id", "cancelled", "2", "proven"),
    ("input.event_id", "placed", "2", "unknown"),
    ("fresh()", "placed", "2", "proven"),
]


def test_collisions_between_senders_follow_edits_of_another_service():
    pipeline, cache = Pipeline(), MemoryCache()
    for key, topic, amount, verdict in [*SENDER_CASES, *reversed(SENDER_CASES)]:
        text = SENDERS.replace("KEY", key).replace("TOPIC", topic).replace("AMOUNT", amount)
        charge = check_obligation(
            text, "billing.charge/idempotency", pipeline=pipeline, cache=cache
        )
        assert charge.verdict == verdict, (key, topic, amount)


@pytest.mark.parametrize("seed", range(20))
def test_the_index_of_patterns_finds_every_overlapping_pair(seed):
    rng = random.Random(seed)
    kinds = ("literal", "fresh", "source", "source", "source", "computed")

    def draw_part():
        count = rng.choice((0, 1, 1, 1, 2))
        return frozenset(Origin(rng.choice(kinds), rng.choice("abc")) for _ in range(count))

    patterns = [tuple(draw_part() for _ in range(rng.randrange(1, 3))) for _ in range(60)]
    expected = {
        (first, second)
        for first, second in itertools.combinations(range(len(patterns)), 2)
        if relate_keys(patterns[first], patterns[second]) == "overlapping"
    }
    assert expected
    assert set(iter_overlapping_pairs(patterns)) == expected


CASCADE = """
topics:
  invoices: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: none}
services:
  shop:
    operations:
      place:
        request: {fields: {order_id: string, amount: int}, identity: order_id}
        steps:
          if: CONDITION
          then: {publish: invoices, values: {order_id: input.order_id, amount: input.amount}}
  billing:
    operations:
      charge: {subscribe: invoices, steps: {if: input.amount > 100, then: {call: psp}}}
"""


@pytest.mark.parametrize(
    ("condition", "verdict"), [("input.amount > 0", "disproven"), ("input.amount < 50", "unknown")]
)
def test_a_receiver_duplicates_only_with_values_that_its_sender_sends(condition, verdict):
    text = CASCADE.replace("CONDITION", condition)
    assert check_obligation(text, "shop.place/idempotency").verdict == verdict


@pytest.mark.parametrize(
    ("function", "verdicts"),
    [
        ("planner.cascades.constrain_sender", {"shop.place/idempotency": "unknown"}),
        ("lints.registry.Analysis.__call__", {"shop.place/recoverability": "unknown"}),
    ],
)
def test_an_error_in_one_analysis_costs_only_the_verdicts_that_need_it(
    function, verdicts, monkeypatch
):
    def raise_error(*arguments):
        if "audit.log" not in arguments:
            raise KeyError("defect")
        return ()

    monkeypatch.setattr(f"retrycheck.{function}", raise_error)
    document = yaml.safe_load(CASCADE.replace("CONDITION", "input.amount > 0"))
    request = {"fields": {"id": "string"}, "identity": "id"}
    document["services"]["audit"] = {
        "operations": {"log": {"request": request, "steps": {"call": "psp"}}}
    }
    report = run_model(load_document(document))
    unaffected = {"audit.log/idempotency": "disproven", "audit.log/race_freedom": "proven"}
    assert get_verdicts(report).items() >= (verdicts | unaffected).items()
    assert all("KeyError('defect')" in get_obligations(report)[name].reason for name in verdicts)


CASES_DIRECTORY = REPOSITORY_ROOT / "tests" / "cases" / "plan"


def test_faults_between_operations_follow_edits():
    """The variants of one case differ in one service, so a stale context would keep a verdict."""
    paths = [p for p in sorted(CASES_DIRECTORY.glob("*.yaml")) if read_expected_verdicts(p)]
    pipeline, cache = Pipeline(), MemoryCache()
    for path in [*paths, *reversed(paths)]:
        verdicts = get_verdicts(run_model(load_path(path), pipeline=pipeline, cache=cache))
        assert verdicts.items() >= read_expected_verdicts(path).items(), path.stem


@pytest.mark.parametrize(
    ("name", "obligation_id", "path"),
    [
        ("check_then_act_under_lock", "shop.order/race_freedom", "services shop connection_loss"),
        ("check_then_act_in_partition", "shop.order/race_freedom", "pools shards handoff"),
        ("lock_cycle_with_timeout", "east.send/recoverability", "services west lock_wait"),
        (
            "caller_retries_within_window",
            "payments.charge/idempotency",
            "operations shop.pay retry_window",
        ),
    ],
)
def test_a_proof_consumes_the_facts_of_its_static_premises(name, obligation_id, path):
    proof = check_obligation((CASES_DIRECTORY / f"{name}.yaml").read_text(), obligation_id)
    assert tuple(path.split()) in [fact.path for fact in proof.consumed_facts]
