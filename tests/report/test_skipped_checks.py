"""A run and its stand-in base skip the same slow check, which must hide no regression."""

import re

import pytest

from retrycheck.pipeline.rollouts import add_affected_ids, add_rollout
from retrycheck.slices.results import create_unknown
from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.models import load_text
from tests.support.reports import get_exit_code, render_files
from tests.support.runs import InlineExecutor, render_model

TEXT = """
topics:
  orders: {fields: {id: string}, identity: id}
  receipts: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step}
  mailer: {idempotency: by_key, once_per: step}
services:
  slow:
    operations:
      charge:
        subscribe: orders
        steps: [{call: psp, key: input.id}, {publish: receipts, values: {id: input.id}}]
  mail:
    operations:
      send: {subscribe: receipts, steps: {call: mailer, key: input.id}}
runtime:
  operations:
    slow.charge: {delivery: at_least_once}
    mail.send: {delivery: at_most_once}
"""


class SkippingExecutor(InlineExecutor):
    def __init__(self, operation="slow.charge", cause="deadline"):
        super().__init__()
        self._operation, self._cause = operation, cause

    async def run_check(self, task_key, task):
        if task.slice.goal.operation == self._operation:
            return create_unknown(self._cause, "It was skipped.")
        return await super().run_check(task_key, task)


def render_text(text):
    text = text.replace("steps: {call", "requires: {recoverability: false}, steps: {call")
    return render_files({"model.yaml": text.encode()}, SkippingExecutor())


@pytest.mark.parametrize(
    ("old", "new", "expected_code"),
    [
        ("mailer, key: input.id", "mailer, key: [input.id, receipt]", 0),
        ("mailer, key: input.id", "mailer", 4),
        ("psp, key: input.id", "psp", 4),
        (
            "psp: {idempotency: by_key, once_per: step}",
            "psp: {idempotency: by_key, retention: 1h}",
            4,
        ),
        ("at_least_once", "best_effort", 4),
    ],
)
def test_edit_of_what_a_skipped_check_reads_or_needs_is_no_pass(old, new, expected_code):
    assert get_exit_code(render_text(TEXT.replace(old, new)), render_text(TEXT)) == expected_code


@pytest.mark.parametrize(
    ("name", "skipped_operation"),
    [
        ("low_bounds_renewing_sender", "shop.place"),
        ("sender_outlasts_window_behind_low_bounds", "billing.charge"),
    ],
)
@pytest.mark.parametrize("cause", ["deadline", "limit"])
def test_double_charge_that_only_an_unchanged_skipped_check_shows_is_no_pass(
    name, skipped_operation, cause
):
    def render_model(suffix):
        path = BUG_DIRECTORY / "gate/edit_behind_skipped_check" / f"{name}_{suffix}.yaml"
        content = re.sub(rb"bounds: \{.*?\}, ", b"", path.read_bytes())
        return render_files({"model.yaml": content}, SkippingExecutor(skipped_operation, cause))

    assert get_exit_code(render_model("edit"), render_model("base")) in (3, 4)


def test_duplicate_that_the_base_skipped_exposes_the_edit_of_a_receiver():
    base, edit = (
        {"model.yaml": (BUG_DIRECTORY / "gate/select_hides_exposed_step" / name).read_bytes()}
        for name in ("base.yaml", "edit.yaml")
    )
    base_json = render_files(base, SkippingExecutor("shop.place"))
    assert get_exit_code(render_files(edit), base_json) == 3
    assert get_exit_code(render_files(base), base_json) == 0


CALLEE_STEPS = (
    "{insert: results, key: input.id, values: {is_repeat: exists(earlier)}, on_conflict: ignore}",
    "{call: registry, key: input.id}",
)
CALLER_TEXT = """
externals:
  registry: {idempotency: by_key, once_per: step}
  carrier: {idempotency: by_key, once_per: step}
services:
  stock:
    tables:
      results: {key: id, columns: {is_repeat: bool}, initial: absent, bookkeeping: true}
    operations:
      hold:
        request: {fields: {id: string}, identity: id}
        steps:
          - {lookup: registry, key: input.id, as: earlier}
          - %s
          - %s
          - {read: results, key: input.id, as: stored}
          - {if: stored.is_repeat, then: {return: repeated}}
  orders:
    operations:
      place:
        request: {fields: {id: string}, identity: id}
        steps:
          - {call: stock.hold, values: {id: input.id}, as: hold}
          - {if: hold.outcome == ok, then: {call: carrier, key: input.id}}
"""


@pytest.mark.parametrize(("cause", "expected_code"), [("deadline", 4), ("limit", 3)])
def test_callee_that_stops_replaying_is_no_pass_behind_a_skipped_caller(cause, expected_code):
    base, edit = (
        render_files(
            {"model.yaml": (CALLER_TEXT % steps).encode()}, SkippingExecutor("orders.place", cause)
        )
        for steps in (CALLEE_STEPS, CALLEE_STEPS[::-1])
    )
    assert get_exit_code(edit, base, "--allow-weakened") == expected_code


def test_unchanged_model_passes_whichever_run_has_finished_a_check():
    files = {"model.yaml": TEXT.encode()}
    reports = render_files(files), render_files(files, SkippingExecutor())
    assert (get_exit_code(*reports), get_exit_code(*reversed(reports))) == (0, 0)


@pytest.mark.parametrize(
    ("affected_ids", "expected_code"), [(None, 4), ((), 0), (("slow.charge/idempotency",), 4)]
)
def test_only_an_affected_obligation_is_incomplete_against_a_later_base(
    affected_ids, expected_code
):
    base = load_text(TEXT)
    edit = load_text(TEXT.replace("services:", "services:\n  other: {tables: {rows: {key: id}}}"))
    report = render_model(edit, executor=SkippingExecutor())
    if affected_ids is not None:
        report = add_rollout(report, add_affected_ids(None, base, affected_ids))
    assert get_exit_code(report.join_chunks(), render_model(base).join_chunks()) == expected_code


def test_blocker_of_an_unfinished_check_is_not_known_once_the_edit_changes_that_check():
    directory = BUG_DIRECTORY / "gate/fact_reveals_blocker"
    base, edit = ({"m.yaml": (directory / n).read_bytes()} for n in ("base.yaml", "edit.yaml"))
    assert get_exit_code(render_files(edit), render_files(base)) == 3
    unfinished_base = render_files(base, SkippingExecutor("shop.charge"))
    assert get_exit_code(render_files(edit), unfinished_base) == 4
