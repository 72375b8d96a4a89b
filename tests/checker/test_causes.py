"""The cause that a report gives for an unknown."""

import pytest

from tests.support.models import REPOSITORY_ROOT, load_corpus_model, load_path
from tests.support.runs import get_obligations, run_model

IDEMPOTENCY = "ledger.post/idempotency"


@pytest.mark.parametrize(
    ("name", "obligation_id", "cause", "missing_attributes"),
    [
        ("increment_no_facts", IDEMPOTENCY, "absent_facts", ["delivery"]),
        ("check_then_insert_unknown_routing", IDEMPOTENCY, "absent_facts", ["pool", "routing"]),
        (
            "ordering_fact_absent",
            "tracking.record/ordering",
            "absent_facts",
            ["ordering", "publish_order"],
        ),
        (
            "head_of_line_unknown_ordering",
            "orders.apply/recoverability",
            "absent_facts",
            ["ordering", "publish_order"],
        ),
        ("two_outboxes_one_topic", "tracking.record/ordering", "absent_facts", ["publish_order"]),
        ("return_null_arithmetic", "shop.read/recoverability", "no_return", []),
        ("publish_changes_fields", "billing.charge/idempotency", "dependency", []),
    ],
)
def test_an_unknown_names_its_cause(name, obligation_id, cause, missing_attributes):
    obligation = get_obligations(run_model(load_corpus_model(name)))[obligation_id]
    assert obligation.cause == cause
    assert [fact.path[2] for fact in obligation.missing_facts] == missing_attributes


def test_possible_finding_that_no_fact_confirms_is_unconfirmed():
    loaded = load_path(REPOSITORY_ROOT / "tests/cases/service/dropped_from_later_rows.yaml")
    obligation = get_obligations(run_model(loaded))["shop.cancel/recoverability"]
    assert (obligation.cause, obligation.missing_facts) == ("unconfirmed", ())
