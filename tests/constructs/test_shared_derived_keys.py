"""A new call to an external that another caller gives a derived key."""

import pytest

from tests.support.runs import run_command

BASE = """\
externals:
  log: {idempotency: by_key, once_per: step}
  psp: {idempotency: by_key, once_per: order_id}
services:
  a:
    operations:
      front:
        request: {fields: {id: string}, identity: id}
        steps: [{call: b.back, values: {id: 'derive(tag, input.id)'}}]
  b:
    operations:
      back:
        request: {fields: {id: string}, identity: id}
        steps: [{call: log, key: [back, input.id]}]
  c:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id}
"""
NEW_CALL = "          - {call: log, key: [pay, input.order_id]}\n"


@pytest.mark.xfail(strict=True, reason="only the edit widens `order_id` to a derived value")
def test_new_call_beside_a_derived_key_passes_the_gate(tmp_path):
    for name, text in (("base", BASE), ("edit", BASE + NEW_CALL)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "model.yaml").write_text(text)
    result = run_command("check", "--jobs", 1, "--base", tmp_path / "base", tmp_path / "edit")
    assert result.returncode == 0, result.stdout
