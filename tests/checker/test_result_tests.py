"""A comparison of a call's result with `null` that no search can make true blocks a proof."""

import pytest

from tests.support.models import load_path
from tests.support.runs import get_obligations, run_model

MODEL = """
externals:
  directory: {idempotency: read_only%s}
  mailer: {idempotency: none}
services:
  shop:
    operations:
      pay:
        request: {fields: {user_id: string}, identity: user_id}
        steps:
          - {call: directory, values: {user_id: input.user_id}, as: found}
          - {if: found.customer_id == null, then: {call: mailer}}
"""


@pytest.mark.parametrize(
    ("options", "verdict", "reason"),
    [("", "unknown", "`outcomes`"), (", transient_outcomes: busy", "disproven", "twice")],
)
def test_a_branch_for_a_null_result_is_not_ignored(tmp_path, options, verdict, reason):
    path = tmp_path / "model.yaml"
    path.write_text(MODEL % options)
    obligation = get_obligations(run_model(load_path(path)))["shop.pay/idempotency"]
    assert obligation.verdict == verdict
    assert reason in obligation.reason
