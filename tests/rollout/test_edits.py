"""Each file of edits is a diff of a whole model, whose first line is its model-labelled verdict.

Those named `blind_` were written from the user documents alone, and `aimed_` at gaps in the source.
"""

import asyncio
import contextlib
import json
import time
from pathlib import Path

import pytest

from retrycheck.pipeline.control import RunControl
from retrycheck.pipeline.early_rollouts import EarlyRollout
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.pipeline.rollouts import add_rollout, check_rollout
from retrycheck.pipeline.run import Pipeline
from retrycheck.report.reading import decode_report
from retrycheck.report.view import create_view
from retrycheck.rollout.checks import RolloutCheck, is_proven
from retrycheck.rollout.replay import iter_replays
from retrycheck.schema.options import RunOptions
from retrycheck.slices.results import create_unknown
from tests.support.models import load_text
from tests.support.runs import InlineExecutor, render_model

EDITS = Path(__file__).with_name("edits")
OPTIONS = RunOptions()


def read_edit_texts(name, replacement=("", "")):
    _, *lines = (EDITS / f"{name}.diff").read_text().replace(*replacement).splitlines(keepends=True)
    return ["".join(line[1:] for line in lines if line[0] != sign) for sign in "+-"]


def load_edit(*arguments):
    return list(map(load_text, read_edit_texts(*arguments)))


class LimitedExecutor(InlineExecutor):
    async def run_check(self, task_key, task):
        return create_unknown("limit", "The search reached a limit.")


class OverdueExecutor(InlineExecutor):
    async def run_check(self, task_key, task):
        return create_unknown("deadline", "The deadline passed.")


class OverdueAuditExecutor(InlineExecutor):
    async def run_check(self, task_key, task):
        if task.slice.goal.operation.startswith("audit."):
            return create_unknown("deadline", "The deadline passed.")
        return await super().run_check(task_key, task)


class StalledExecutor(InlineExecutor):
    async def run_check(self, task_key, task):
        await asyncio.Event().wait()


class Deployment:
    """Has the reports of a base and its edit. `executor` runs only the further checks."""

    def __init__(self, *arguments):
        self.base, self.edit = load_edit(*arguments)
        self.pipeline, self.cache, self.executor = Pipeline(), MemoryCache(), InlineExecutor()
        self.control = None
        self.base_report, self.report = (
            asyncio.run(self.run_model(m)) for m in (self.base, self.edit)
        )
        self.executor = InlineExecutor()

    def run_model(self, model):
        return self.pipeline.run(model, OPTIONS, self.cache, self.executor, self.control)

    def check_rollout(self):
        return asyncio.run(
            check_rollout(self.run_model, self.base, self.edit, OPTIONS, self.report)
        )

    def list_changes(self):
        report = add_rollout(self.report, self.check_rollout())
        changes = create_view(
            report.join_chunks(), self.base_report.join_chunks()
        ).comparison.changes
        return [(c.kind, c.is_regression) for c in changes if c.id.endswith("/rollout")]


@pytest.mark.parametrize("path", sorted(EDITS.iterdir()), ids=lambda path: path.stem)
def test_only_a_safe_edit_is_proven_and_each_finding_replays(path):
    deployment = Deployment(path.stem)
    rollout = deployment.check_rollout()
    assert is_proven(rollout) == path.read_text().startswith("# safe")
    if rollout is not None:
        failed_ids = {item.id for item in rollout.obligations if item.verdict != "proven"}
        assert rollout.advice.keys() == failed_ids
        report = decode_report(deployment.report.join_chunks())
        replays = iter_replays(report, rollout, deployment.base, deployment.edit)
        assert [error for *_, error in replays if error] == []


@pytest.mark.parametrize(
    "name",
    [
        "new_call_and_record",
        "optional_field_added",
        "column_renamed",
        "service_renamed",
        "new_subscriber",
    ],
)
def test_unobserved_edit_needs_no_model_of_both_releases(name):
    check = RolloutCheck(*load_edit(name), OPTIONS)
    assert (check.mixed, check.build_rollout()) == (None, None)


def test_model_of_both_releases_shares_the_other_services_with_the_edit():
    base, edit = load_edit("key_gets_prefix")
    mixed = RolloutCheck(base, edit, OPTIONS).mixed.model
    assert mixed.services["notices"] is edit.model.services["notices"]
    assert (mixed.facts is edit.model.facts, mixed.topics is edit.model.topics) == (True, True)


def test_second_check_takes_every_result_from_the_cache():
    deployment = Deployment("inbox_key_changes")
    rollout = deployment.check_rollout()
    assert deployment.executor.tasks
    deployment.pipeline, deployment.executor = Pipeline(), InlineExecutor()
    assert (deployment.check_rollout(), deployment.executor.tasks) == (rollout, [])


def test_checks_of_both_releases_start_while_the_edit_waits_and_run_once():
    class GatedExecutor(InlineExecutor):
        async def run_check(self, task_key, task):
            started_keys.append(task_key)
            await gate.wait()
            return await super().run_check(task_key, task)

    async def load_base():
        return deployment.base

    async def run_edit():
        control = RunControl()
        early = EarlyRollout(deployment.pipeline, deployment.cache, deployment.executor, control)
        with contextlib.closing(early):
            early.start(load_base, deployment.edit, OPTIONS)
            while not started_keys:
                await asyncio.sleep(0.01)
            check = await early.take_check()
            asyncio.get_running_loop().call_later(0.1, gate.set)
            arguments = deployment.base, deployment.edit, OPTIONS, deployment.report
            return await check_rollout(deployment.run_model, *arguments, check=check)

    deployment, started_keys, gate = Deployment("inbox_key_changes"), [], asyncio.Event()
    deployment.executor = GatedExecutor()
    assert asyncio.run(run_edit()) == Deployment("inbox_key_changes").check_rollout()
    assert len(started_keys) == len(set(started_keys))


def test_edit_that_fails_alone_is_searched_too():
    deployment = Deployment("key_gets_prefix", ("[charge, input.order_id]", "fresh()"))
    assert [item.id for item in deployment.check_rollout().obligations] == [
        "billing.charge/rollout"
    ]
    assert deployment.executor.tasks


@pytest.mark.parametrize(
    ("name", "operation"),
    [
        # Both topics lead to one provider key.
        ("blind_topic_v2_in_one_step", "laboratory.release"),
        # No release sends a message with both names of the field.
        ("request_identity_renamed", "ledger.post"),
    ],
)
def test_execution_without_harm_disproves_nothing(name, operation):
    verdicts = {item.id: item.verdict for item in Deployment(name).check_rollout().obligations}
    assert verdicts[f"{operation}/rollout"] == "unknown"


def test_threshold_on_a_sum_that_moves_between_subscribers_is_not_proven():
    replacement = "input.amount", "input.amount + input.amount"
    deployment = Deployment("aimed_threshold_between_two_subscribers_moves", replacement)
    assert not is_proven(deployment.check_rollout())


def test_limit_is_a_regression():
    deployment = Deployment("guarded_amount_changes")
    deployment.executor = LimitedExecutor()
    assert deployment.list_changes() == [("new", True)]


def test_finding_that_an_overdue_base_may_have_too_is_no_counterexample():
    deployment = Deployment("fix_of_unkeyed_call")

    def run_model(model):
        if model is deployment.base:
            return Pipeline().run(model, OPTIONS, MemoryCache(), OverdueExecutor())
        return deployment.run_model(model)

    arguments = deployment.base, deployment.edit, OPTIONS, deployment.report
    rollout = asyncio.run(check_rollout(run_model, *arguments))
    assert [(item.verdict, item.cause) for item in rollout.obligations] == [("unknown", "deadline")]
    assert not add_rollout(deployment.report, rollout).is_complete
    overdue_report = asyncio.run(run_model(deployment.base))
    assert is_proven(asyncio.run(check_rollout(deployment.run_model, *arguments, overdue_report)))


def create_deployment_with_overdue_service(name):
    audit = """
 services:
   audit:
     tables: {totals: {key: id, columns: {count: int}}}
     operations:
       count:
         request: {fields: {id: string}, identity: id}
         steps: [{update: totals, key: input.id, set: {count: row.count + 1}}]
"""
    deployment = Deployment(name, ("\n services:\n", audit))
    deployment.pipeline, deployment.cache = Pipeline(), MemoryCache()
    deployment.executor = OverdueAuditExecutor()
    assert not asyncio.run(deployment.run_model(deployment.base)).is_complete
    return deployment


def test_counterexample_stands_beside_an_overdue_check_of_another_service():
    deployment = create_deployment_with_overdue_service("key_gets_prefix")
    (obligation,) = deployment.check_rollout().obligations
    assert (obligation.verdict, obligation.check_cause) == ("disproven", "deadline")
    assert obligation.counterexample
    assert deployment.list_changes() == [("new", True)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it waits for every check")
def test_hazard_stands_beside_an_overdue_check_of_another_service():
    name = "blind_outbox_added_on_ordered_topic"
    assert ("new", True) in create_deployment_with_overdue_service(name).list_changes()


EARLY_INBOX = """
topics:
  orders: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    tables: {inbox: {key: id, initial: absent, bookkeeping: true}}
    operations:
      charge: {subscribe: orders, steps: [%s{call: psp, key: input.id}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
"""
INBOX_GUARD = (
    "{insert: inbox, key: input.id, on_conflict: ignore, as: is_new}, "
    "{if: not is_new, then: {return: ok}}, "
)


@pytest.mark.parametrize(
    "base_executor",
    [
        InlineExecutor,
        pytest.param(
            OverdueExecutor,
            marks=pytest.mark.xfail(strict=True, reason="only a finding of the base excuses it"),
        ),
    ],
)
def test_repair_that_removes_a_guard_is_no_weakening(base_executor):
    base, edit = (load_text(EARLY_INBOX % guard) for guard in (INBOX_GUARD, ""))

    def run_model(model):
        return Pipeline().run(model, OPTIONS, MemoryCache(), InlineExecutor())

    report = render_model(edit)
    rollout = asyncio.run(check_rollout(run_model, base, edit, OPTIONS, report))
    base_report = render_model(base, executor=base_executor())
    view = create_view(add_rollout(report, rollout).join_chunks(), base_report.join_chunks())
    assert "weakened" not in {change.kind for change in view.comparison.changes}


def test_cancellation_leaves_the_comparison_incomplete():
    deployment = Deployment("guarded_amount_changes")
    deployment.control = RunControl()
    deployment.control.cancel()
    assert deployment.list_changes() == [("incomplete", False)]


def test_deadline_that_has_passed_leaves_the_comparison_incomplete():
    deployment = Deployment("key_gets_prefix")
    deployment.control = RunControl(deadline_seconds=1, start_time=time.monotonic() - 1000)
    deployment.executor = StalledExecutor()
    assert deployment.list_changes() == [("incomplete", False)]


@pytest.mark.parametrize(
    ("name", "expected_text"),
    [
        ("key_gets_prefix", "Keep the key"),
        ("inbox_key_changes", "Write both keys first"),
        ("external_renamed", "renamed_from"),
        ("message_value_changes", "Keep the identity"),
        ("lock_renamed", "both the old and the new lock"),
        ("topic_renamed", "handles both forms"),
        ("aimed_increment_and_decrement_added_at_once", "undoes the count"),
    ],
)
def test_advice_fits_the_edit(name, expected_text):
    assert any(
        expected_text in texts[0] for texts in Deployment(name).check_rollout().advice.values()
    )


def test_loss_that_restates_a_repeated_publish_is_no_counterexample_beside_another_edit():
    replacement = ("key: [x, input.event_id], as:", "key: input.event_id, retry: true, as:")
    rollout = Deployment("new_outbox_with_other_provider_key", replacement).check_rollout()
    assert [(item.verdict, item.cause) for item in rollout.obligations] == [
        ("unknown", "unconfirmed")
    ]


def test_stable_key_in_place_of_a_generated_one_passes_beside_a_known_loss():
    replacement = ("{call: psp}", "{call: psp, key: fresh()}")
    assert is_proven(
        Deployment("fix_of_unkeyed_call_beside_known_loss", replacement).check_rollout()
    )


def test_new_outbox_is_safe_on_a_topic_without_an_order():
    edit = load_edit(
        "blind_outbox_added_on_ordered_topic",
        ("\n       ordering: {key: sku}", "\n       ordering: none"),
    )
    assert is_proven(RolloutCheck(*edit, OPTIONS).build_rollout())


def test_further_case_of_a_long_match_is_compared():
    def load_match(case_count):
        names = [f"c{index}" for index in range(150)]
        cases = {name: {"call": "psp", "key": ["input.id", name]} for name in names[:case_count]}
        operation = {
            "request": {"fields": {"id": "string", "country": names}, "identity": "id"},
            "steps": {"match": "input.country", "cases": cases},
        }
        externals = {"psp": {"idempotency": "by_key", "once_per": "step"}}
        services = {"billing": {"operations": {"charge": operation}}}
        return load_text(json.dumps({"externals": externals, "services": services}))

    rollout = RolloutCheck(load_match(145), load_match(146), OPTIONS).build_rollout()
    assert rollout is None
