"""A fault in the check of a sender is no regression of its receivers."""

from retrycheck.slices.results import create_unknown
from tests.support.models import REPOSITORY_ROOT
from tests.support.reports import compare_reports, get_exit_code, render_files
from tests.support.runs import InlineExecutor

BASE = """
topics:
  updates: {fields: {event_id: string, order_id: string, mode: [road, rail]}, identity: event_id}
externals: {mailer: {idempotency: none, once_per: step}}
services:
  orders:
    tables: {inbox: {key: order_id, bookkeeping: true, initial: absent}}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  publish: updates
                  outbox: events
                  values: {event_id: fresh(), order_id: input.order_id, mode: road}
      unrelated:
        request: {fields: {id: string}, identity: id}
        steps: [{call: mailer}]
  ledger:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      totals: {key: order_id, columns: {count: int}, initial: present}
    operations:
      count:
        subscribe: updates
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: totals, key: input.order_id, set: {count: row.count + 1}}
runtime: {operations: {ledger.count: {delivery: at_least_once}}}
"""


class EndingExecutor(InlineExecutor):
    """Ends the checks of each operation of `causes` with its cause."""

    def __init__(self, causes):
        super().__init__()
        self._causes = causes

    async def run_check(self, task_key, task):
        if cause := self._causes.get(task.slice.goal.operation):
            return create_unknown(cause, "It ended early.")
        return await super().run_check(task_key, task)


def test_edited_receiver_is_no_weakening_behind_a_fault():
    causes = {"orders.unrelated": "limit"}
    base = render_files({"model.yaml": BASE.encode()}, executor=EndingExecutor(causes))
    edited = render_files(
        {"model.yaml": ("# Moved.\n" + BASE.replace("rail]", "rail, sea]")).encode()},
        executor=EndingExecutor(causes | {"orders.place": "fault"}),
    )
    assert {change.kind for change in compare_reports(base, edited).values()} == {"incomplete"}
    assert get_exit_code(edited, base) == 4


def test_dependency_that_passes_its_deadline_in_both_runs_leaves_the_gate_incomplete():
    directory = REPOSITORY_ROOT / "tests/intent/pairs"
    base, repaired = (
        render_files(
            {"model.yaml": (directory / f"24_compensation_adds_twice_{name}.yaml").read_bytes()},
            executor=EndingExecutor({"storefront.rent_space": "deadline"}),
        )
        for name in ("bug", "fix")
    )
    assert get_exit_code(repaired, base) == 4
