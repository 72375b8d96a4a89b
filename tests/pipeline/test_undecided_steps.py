"""An edit of a receiver waits for the check of its sender that the base has not finished."""

import asyncio
import json

import pytest

from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.inherited_checks import CachedBase, finish_needed_checks
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.rollouts import add_affected_ids, add_rollout, add_undecided_operations
from retrycheck.pipeline.run import Pipeline
from retrycheck.schema.options import RunOptions
from retrycheck.slices.results import create_unknown
from tests.support.bug_cases import BUG_DIRECTORY
from tests.support.models import load_text
from tests.support.reports import get_exit_code
from tests.support.rewrites import parse_document
from tests.support.runs import InlineExecutor, render_model

TEXT = """
topics:
  orders: {fields: {id: string}, identity: id}
  bookings: {fields: {event_id: string, id: string, ledger: string}, identity: event_id}
services:
  shop:
    tables: {sent: {key: id, bookkeeping: true, initial: absent}}
    operations:
      place: {subscribe: orders, steps: [SEND]}
  billing:
    tables: {totals: {key: id}, fees: {key: id}}
    operations:
      book:
        subscribe: bookings
        steps:
          - {insert: fees, key: input.ledger, on_conflict: ignore}
STEP
runtime:
  operations:
    billing.book: {delivery: at_least_once}
    shop.place: {delivery: at_least_once}
"""
NEW_STEP = "          - {insert: totals, key: [input.ledger], on_conflict: ignore}"
NEW_IDENTITY = "{publish: bookings, values: {id: input.id, event_id: fresh(), ledger: input.id}}"
NEW_VALUE = "{publish: bookings, values: {id: input.id, event_id: input.id, ledger: fresh()}}"
SINGLE_SEND = (
    "{transaction: [{insert: sent, key: input.id, on_conflict: ignore, as: is_new}, "
    "{if: is_new, then: " + NEW_IDENTITY.replace("values", "outbox: main, values") + "}]}"
)


COARSE_IDENTITY = """
topics:
  due: {fields: {reference: string}, identity: reference}
externals:
  carrier: {idempotency: by_key, once_per: reference}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string, customer_id: string}, identity: order_id}
        steps: {publish: due, values: {reference: input.customer_id}}
  shipping:
    operations:
      book: {subscribe: due, steps: [%s]}
runtime:
  operations:
    shipping.book: {delivery: at_least_once}
"""


class LimitedExecutor(InlineExecutor):
    async def run_check(self, task_key, task):
        if task.slice.goal.property == "keeps_identity":
            return create_unknown("limit", "The search reached a limit.")
        return await super().run_check(task_key, task)


async def run_beside_unfinished_base(base, edit, is_cancelled):
    """Do what a planner does if the cache has no check of `base`."""
    pipeline, cache, executor = Pipeline(), MemoryCache(), InlineExecutor()
    preload = RunControl()
    preload.use_only_cache()
    base_report = await pipeline.run(base, RunOptions(), cache, executor, preload, is_base=True)
    cached = CachedBase(base_report, preload.abandoned_operations, preload.abandoned_outcomes)
    control = RunControl(skipped_task_keys=frozenset(cached.operations))

    async def run_model(model):
        return await pipeline.run(model, RunOptions(), cache, executor, control)

    report = await run_model(edit)
    if is_cancelled:
        control.cancel()
    arguments = run_model, base, edit, report, cached, control
    report, affected_ids, undecided = await finish_needed_checks(*arguments)
    rollout = add_undecided_operations(add_affected_ids(None, base, affected_ids), base, undecided)
    return add_rollout(report, rollout).join_chunks()


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize(
    ("send", "expected_code"), [(NEW_IDENTITY, 3), (NEW_VALUE, 3), (SINGLE_SEND, 0)]
)
def test_exit_code_is_that_of_complete_runs_or_incomplete(send, expected_code, is_cancelled):
    text = TEXT.replace("SEND", send)
    base, edit = (load_text(text.replace("STEP", step)) for step in ("", NEW_STEP))
    finished_base = render_model(base).join_chunks()
    assert get_exit_code(render_model(edit).join_chunks(), finished_base) == expected_code
    report = asyncio.run(run_beside_unfinished_base(base, edit, is_cancelled))
    assert get_exit_code(report, finished_base) == (4 if is_cancelled else expected_code)


def test_new_work_behind_an_unfinished_check_of_the_identity_is_no_pass():
    steps = "", "{call: carrier, key: input.reference}"
    base, edit = (load_text(COARSE_IDENTITY % step) for step in steps)
    for is_cancelled, expected_code in ((False, 3), (True, 4)):
        report = asyncio.run(run_beside_unfinished_base(base, edit, is_cancelled))
        assert get_exit_code(report, render_model(base).join_chunks()) == expected_code
    reports = (render_model(model, executor=LimitedExecutor()) for model in (edit, base))
    assert get_exit_code(*(report.join_chunks() for report in reports)) == 3


def test_check_that_only_an_unfinished_premise_led_to_is_not_that_of_the_base():
    path = next(BUG_DIRECTORY.rglob("each_line_failure_refunds_order_fix.yaml"))
    document = parse_document(path.read_text())
    base = load_text(json.dumps(document))
    document["services"]["orders"]["operations"]["place"]["steps"] = []
    report = asyncio.run(run_beside_unfinished_base(base, load_text(json.dumps(document)), False))
    assert get_exit_code(report, render_model(base).join_chunks(), "--allow-weakened") == 1


FORCED_CHARGE = """
topics:
  charges: {fields: {id: string, force: {optional: bool}}, identity: id}
externals:
  psp: {idempotency: none, once_per: step}
services:
  orders:
    operations:
      place:
        request: {fields: {id: string}, identity: id}
        steps: {publish: charges, values: {id: input.id%s}}
  payments:
    tables: {inbox: {key: id, bookkeeping: true}}
    operations:
      charge:
        subscribe: charges
        steps:
          - if: not input.force
            then: {insert: inbox, key: input.id, on_conflict: ignore, as: first}
          - {if: first or input.force, then: {call: psp}}
runtime:
  operations:
    payments.charge: {delivery: at_least_once}
"""


def test_sender_with_another_literal_waits_for_its_unchanged_check():
    base, edit = (load_text(FORCED_CHARGE % values) for values in ("", ", force: true"))
    finished_base = render_model(base).join_chunks()
    assert get_exit_code(render_model(edit).join_chunks(), finished_base) == 1
    for is_cancelled, expected_code in ((False, 1), (True, 4)):
        report = asyncio.run(run_beside_unfinished_base(base, edit, is_cancelled))
        assert get_exit_code(report, finished_base) == expected_code
