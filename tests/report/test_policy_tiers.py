"""Whose approval a change needs, and what an approval covers."""

import pytest
from msgspec.structs import replace

from retrycheck.report.comparison.policy import compare_under_policy
from retrycheck.report.reading import LazyReport
from retrycheck.report.settings import ViewSettings
from retrycheck.schema.policy import AcceptLimit, Approval, Policy, RunPolicy, Tier
from retrycheck.slices.results import create_unknown, end_check_early
from tests.support.reports import render_files
from tests.support.runs import InlineExecutor

POLICY = Policy(
    {
        "money": Tier(("idempotency", "invariants"), ("payments",), AcceptLimit(90)),
        "standard": Tier((), ("lead",), AcceptLimit(365)),
    }
)
RUN = RunPolicy("run", POLICY, "2099-01-01")
SUBSCRIBER = """
externals: {NAME_api: {idempotency: by_key, once_per: step}}
services:
  NAME:
    tier: TIER
    operations: {handle: {subscribe: orders, steps: {call: NAME_api, key: input.event_id}}}
runtime: {operations: {NAME.handle: {delivery: at_least_once}}}
"""
BILLING = SUBSCRIBER.replace("NAME", "billing").replace("TIER", "money")
MAIL, SMS = (SUBSCRIBER.replace("NAME", n).replace("TIER", "standard") for n in ("mail", "sms"))
SHOP = """
topics: {orders: {fields: {event_id: string}, identity: event_id}}
externals: {crm: {idempotency: by_key, once_per: step}}
services:
  shop:
    tier: standard
    tables: {sums: {key: id, columns: {n: int}, initial: absent, invariant: row.n >= 0}}
    operations:
      place:
        request: {fields: {id: string}, identity: id}
        steps:
          - {insert: sums, key: input.id, values: {n: 1}, on_conflict: ignore}
          - {call: crm, key: input.id}
          - {publish: orders, values: {event_id: input.id}}
"""
REPEATING_SHOP = SHOP.replace("event_id: input.id", "event_id: fresh()")
UNKEYED_SHOP = SHOP.replace("crm, key: input.id", "crm")
ACCEPT = "        accept: {requirement: idempotency, target: %s, reason: Rare., expires: %s}\n"


def judge_edit(base_texts, texts, run=RUN, executor=None):
    base, report = (
        LazyReport(render_files({f"c{i}/a.yaml": t.encode() for i, t in enumerate(each)}, runner))
        for each, runner in ((base_texts, None), (texts, executor))
    )
    return compare_under_policy(base, report, run, ViewSettings())


def collect_tiers(base_texts, texts):
    """`None` stands for a breach, which nobody can approve."""
    regressions = judge_edit(base_texts, texts)[1]
    return {tier for item in regressions for tier in item.tiers or [None]}


def approve_regressions(regressions):
    approval = Approval("lead", "run", 0.0, tuple(item.id for item in regressions))
    return replace(RUN, approvals=(approval,))


@pytest.mark.parametrize(
    ("text", "expected_tiers"),
    [
        (REPEATING_SHOP, {"standard", "money"}),
        (REPEATING_SHOP + ACCEPT % ("orders", "2099-02-01"), {"standard", "money"}),
        (REPEATING_SHOP + ACCEPT % ("orders", "2099-10-01"), {"standard", "money", None}),
        (SHOP + "        requires: {idempotency: false}\n", {"standard", "money"}),
        (
            SHOP.replace("{publish: orders,", "{publish: orders, bookkeeping: true,"),
            {"standard", "money"},
        ),
        (UNKEYED_SHOP + ACCEPT % ("crm", "2099-10-01"), {"standard"}),
    ],
    ids=["finding", "accept", "long accept", "opt-out", "mark", "other target"],
)
def test_change_needs_the_tier_of_each_receiver_of_its_target(text, expected_tiers):
    assert collect_tiers([SHOP, BILLING], [text, BILLING]) == expected_tiers


def test_trusted_field_needs_the_tier_of_all_that_its_input_reaches():
    fields = "fields: {id: string, token: %s}"
    base, edit = (SHOP.replace("fields: {id: string}", fields % t) for t in ("string", "unique"))
    assert collect_tiers([base, BILLING], [edit, BILLING]) == {"standard", "money"}


@pytest.mark.parametrize(
    "member", ["        requires: {idempotency: false}\n", ACCEPT % ("crm", "2099-10-01")]
)
def test_service_that_enters_a_tier_must_meet_its_rules(member):
    text = UNKEYED_SHOP + member
    assert collect_tiers([text], [text.replace("standard", "money")]) == {None}
    assert collect_tiers([SHOP], [SHOP.replace("standard", "money")]) == set()


def test_last_invariant_cannot_be_dropped_where_the_tier_requires_invariants():
    text = SHOP.replace("standard", "money")
    assert None in collect_tiers([text], [text.replace(", invariant: row.n >= 0", "")])
    assert collect_tiers([text], [text.replace("- {insert:", "# {insert:")]) == {"money"}


def test_approval_does_not_cover_a_receiver_that_was_published_later():
    approved = approve_regressions(judge_edit([SHOP, MAIL], [REPEATING_SHOP, MAIL])[1])
    assert not judge_edit([SHOP, MAIL], [REPEATING_SHOP, MAIL], approved)[0].regressions
    assert judge_edit([SHOP, MAIL, SMS], [REPEATING_SHOP, MAIL, SMS], approved)[0].regressions


class OverdueAfterFindingExecutor(InlineExecutor):
    async def run_check(self, task_key, task):
        result = await super().run_check(task_key, task)
        unknown = create_unknown("deadline", "The deadline passed.")
        return end_check_early(unknown, result) if result.verdict == "disproven" else result


def test_approval_of_a_finding_does_not_clear_the_rest_of_its_unfinished_check():
    executor = OverdueAfterFindingExecutor()
    approved = approve_regressions(judge_edit([SHOP], [UNKEYED_SHOP], RUN, executor)[1])
    comparison, _ = judge_edit([SHOP], [UNKEYED_SHOP], approved, executor)
    assert (comparison.regressions, comparison.is_complete) == ([], False)
