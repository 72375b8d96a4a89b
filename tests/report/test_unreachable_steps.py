"""The report names the steps that no execution performs, and no others."""

import json

import pytest

from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.model_texts import load_files
from tests.support.runs import run_command, run_model

CASE_DIRECTORY = BUG_DIRECTORY / "gate" / "unreachable_work"
MODEL = """
topics:
  orders:
    fields:
      {id: string, name: string, amount: int, is_gift: bool, kind: [a, b], skus: {list_of: string}}
    identity: id
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined]}
services:
  shop:
    tables:
      orders: {key: id, columns: {status: [new, paid, shipped], count: int}, initial: absent}
      holds: {key: [id, part], initial: absent}
    operations:
      create:
        subscribe: orders
        requires: {idempotency: false, recoverability: false, race_freedom: false}
        steps:
          - {insert: orders, key: input.id, values: {status: new, count: 0}, on_conflict: ignore}
          - {update: orders, key: input.id, where: row.status == new, set: {status: paid}}
          - {update: orders, key: input.id, set: {count: row.count + 1}}
      run:
        subscribe: orders
        requires: {idempotency: false, recoverability: false, race_freedom: false}
        steps:
          - {read: orders, key: input.id, as: order}
          - {read: holds, key: [input.id, input.name], as: hold}
          - {read: holds, prefix: input.id, as: counted}
          - STEPS
"""
CALL = "{call: psp, key: input.id}"


def list_subjects(steps):
    report = run_model(load_files({"model.yaml": MODEL.replace("STEPS", steps)}))
    return [step.subject for step in report.unreachable_steps]


@pytest.mark.parametrize(
    ("condition", "is_reachable"),
    [
        ("exists(order)", True),
        ("not exists(order)", True),
        ("exists(order) and not exists(order)", False),
        ("exists(hold)", False),
        ("not exists(hold)", True),
        ("not exists(counted)", True),
        ("order.status == paid", True),
        ("order.status == shipped", False),
        ("order.status == null", True),
        ("exists(order) and order.status != new and order.status != paid", False),
        ("order.count > 1000", True),
        ("order.count < 0", False),
        ("input.amount > 0 and input.amount < 2", True),
        ("input.amount > 0 and input.amount < 1", False),
        ("input.kind == a and input.kind == b", False),
        ("input.kind == a or input.kind == b", True),
        ("input.is_gift and not input.is_gift", False),
        ("input.name < input.id and input.name > order.id", True),
        ("input.name == input.id", True),
    ],
)
@pytest.mark.parametrize(
    "template",
    [
        f'{{if: "CONDITION", then: {CALL}}}',
        f'{{if: "not (CONDITION)", then: {{return: ok}}, else: {CALL}}}',
        f'{{let: {{is_due: "CONDITION"}}}}\n          - {{if: is_due, then: {CALL}}}',
    ],
)
def test_call_is_listed_if_its_condition_never_holds(condition, is_reachable, template):
    expected = [] if is_reachable else ["call: psp"]
    assert list_subjects(template.replace("CONDITION", condition)) == expected


def test_write_that_never_matches_is_listed_with_the_work_that_awaits_it():
    steps = (
        "{update: orders, key: input.id, where: row.status == shipped, set: {status: shipped}, "
        f"as: is_done}}\n          - {{if: is_done, then: {CALL}}}"
    )
    assert list_subjects(steps) == ["update: orders", "call: psp"]


@pytest.mark.parametrize(("condition", "expected"), [("exists(hold)", 1), ("exists(order)", 0)])
def test_step_of_a_loop_is_listed_once(condition, expected):
    steps = f"{{for_each: input.skus, as: sku, steps: {{if: {condition}, then: {CALL}}}}}"
    assert len(list_subjects(steps)) == expected


@pytest.mark.parametrize("format_name", ["text", "json", "sarif", "github", "markdown", "html"])
def test_format_names_the_step(format_name):
    path = CASE_DIRECTORY / "inverted_guard_edit.yaml"
    result = run_command("check", path, "--jobs=1", f"--format={format_name}")
    if format_name == "json":
        assert len(json.loads(result.stdout)["unreachable_steps"]) == 2
    elif format_name != "html":
        assert "No execution performs" in result.stdout
    assert result.returncode == 0


@pytest.mark.parametrize(
    ("case", "expected_code", "expected_text"),
    [
        ("inverted_guard", 1, "no execution performs `call: psp`"),
        ("refund_deleted", 3, "no step publishes it any more"),
    ],
)
def test_gate_names_the_work_that_is_cut_off(case, expected_code, expected_text):
    arguments = ("check", f"{case}_edit.yaml", "--jobs=1")
    result = run_command(*arguments, f"--base={case}_base.yaml", cwd=CASE_DIRECTORY)
    assert (result.returncode, expected_text in result.stdout) == (expected_code, True)
    assert run_command(*arguments, f"--base={case}_edit.yaml", cwd=CASE_DIRECTORY).returncode == 0
