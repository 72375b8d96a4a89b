"""A faulty model is not wholly proven after a rewrite into another common design.

The long mode applies each rewrite to each faulty model.
"""

import json

import pytest

from tests.bugs.test_hidden_faults import is_wholly_proven
from tests.bugs.test_rewritten_cases import (
    FAULTY_VERDICTS,
    list_case_paths,
    list_faulty_obligations,
)
from tests.support import design_rewrites
from tests.support.models import read_expected_verdicts
from tests.support.random_slices import IS_LONG_MODE
from tests.support.rewrites import read_case

# The models that each rewrite has proven once.
PINNED_NAMES = {
    "add_tenant": "backfill_overwrites_event_bug",
    "add_tenant_to_calls": (
        "remote_cache_fill_bug invalidation_before_write/external_bug second_winner/accept_bug"
    ),
    "write_outbox_with_flag": (
        "cancellation_overtakes_own_job_bug cursor_publish_bug cancel_and_ship_bug "
        "scratch_row_read_back_bug message_with_identity_bug void_without_fact_bug"
    ),
    "write_outbox_with_delete": "payment_row_instead_of_status_bug locked_read_ignores_reply_bug",
    "merge_jobs_behind_audit": (
        "ship_cancelled_order_bug card_and_wallet_pay_one_order_bug delete_before_transition_bug "
        "ship_after_check_no_write_bug job_before_row_bug job_before_status_bug "
        "unique_fields_of_two_topics_bug claim_released_early_bug"
    ),
    "merge_jobs_beside_other_selector": (
        "two_consumers_pay_invoice_bug toggle_on_two_topics_bug job_before_row_bug"
    ),
    "forward_behind_filter": (
        "echo_loop_bug erased_by_subscriber_bug provider_as_shared_mark_bug copy_in_callee_bug "
        "null_key_tested_elsewhere_bug adapter_hides_lints/shared_inbox_bug credit_net_of_fee_bug"
    ),
    "forward_behind_inbox": (
        "skipped_by_subscriber_bug provider_mark_two_services_bug replica_misses_earlier_input_bug "
        "job_before_row_bug pickup_fee_bug status_set_by_webhook/withdraw_bug"
    ),
    "forward_after_work": "echo_loop_bug shared_status_bug cancel_and_ship_bug",
    "forward_with_setting": (
        "echo_loop_bug remote_cache_fill_bug two_consumers_pay_invoice_bug job_before_row_bug"
    ),
    "forward_through_working_request": "credit_net_of_fee_bug inbox_by_prefix_bug",
    "queue_messages": (
        "watermark_drops_deltas_bug subscription_key_without_period_bug inbox_two_topics_bug "
        "inbox_same_label_bug pending_overwrites_webhook_bug adapter_hides_lints/early_release_bug "
        "job_before_status_bug control_provider_key"
    ),
    "queue_messages_with_flag": "inbox_keyed_by_order_bug two_owners_decide_bug",
    "queue_messages_with_purge": "credit_net_of_fee_bug coarse_flag_on_parent_bug",
    "forward_through_working_subscriber": "subscriber_rereads_bug two_owners_decide_bug",
    "forward_merged_jobs": "two_consumers_pay_invoice_bug",
    "queue_merged_jobs": "toggle_on_two_topics_bug",
    "queue_requests": "inbox_in_callee_bug expiry_poller_overtakes_message_bug",
    "replace_topics_by_jobs": "routes_local_and_event_bug old_timer_releases_new_hold_bug",
    "replace_topics_by_requests": "batch_summed_by_subscriber_bug",
    "forward_from_other_service": (
        "adapter_hides_lints/early_release_bug expiry_poller_overtakes_message_bug "
        "erased_by_subscriber_bug null_key_tested_elsewhere/forwarding_publisher_bug"
    ),
}
# The models that a rewrite still proves.
OPEN_NAMES = {
    "merge_jobs_behind_audit": "worker_inserts_late_bug",
    "merge_jobs_beside_other_selector": "two_topics_during_migration_bug claim_released_early_bug",
    "forward_through_working_subscriber": "cancellation_overtakes_own_job_bug unordered_job_bug",
    "forward_merged_jobs": "order_status_two_topics_rank_bug",
    "queue_merged_jobs": (
        "job_before_row_bug job_before_status_bug inbox_two_topics_bug one_event_two_topics_bug "
        "unique_fields_of_two_topics_bug shared_ledger_key_bug two_statuses_behind_inboxes_bug"
    ),
    "queue_messages": (
        "cursor_publish_bug subscriber_overtakes_call/no_shared_table_bug early_flag_branch_bug "
        "subscriber_overtakes_call/other_column_bug"
    ),
}
# The inbox before a queue ends this cycle.
REPAIRED_BY_QUEUE = "endless_forwarding"


def find_case_path(name):
    (path,) = (each for each in list_case_paths() if each.match(f"{name}.yaml"))
    return path


def iter_parameters():
    for rewrite, names in PINNED_NAMES.items():
        pinned = list(map(find_case_path, names.split()))
        is_queued = rewrite.startswith("queue_messages")
        excluded = OPEN_NAMES.get("queue_messages" if is_queued else rewrite, "").split()
        excluded += [REPAIRED_BY_QUEUE] * rewrite.startswith("queue")
        for path in list_case_paths() if IS_LONG_MODE else pinned:
            is_faulty = list_faulty_obligations(read_expected_verdicts(path), FAULTY_VERDICTS)
            is_open = any(path.match(f"{name}.yaml") for name in excluded)
            if is_faulty and not is_open and "no_answer" not in path.parts:
                name = f"{rewrite}-{path.parent.name}/{path.stem}"
                yield pytest.param(rewrite, path, path in pinned, id=name)


def rewrite_case(rewrite, path):
    """Return `None` if `rewrite` does not apply."""
    case = read_case(path)
    case.list_blocks()
    text = json.dumps(case.document)
    getattr(design_rewrites, rewrite)(case)
    return None if json.dumps(case.document) == text else case


@pytest.mark.parametrize(("rewrite", "path", "is_pinned"), list(iter_parameters()))
def test_design_hides_no_fault(rewrite, path, is_pinned):
    case = rewrite_case(rewrite, path)
    if is_pinned:
        assert not is_wholly_proven(case)
    elif case and is_wholly_proven(case):
        # A model whose label is an undeclared `once_per` has no other finding.
        assert is_wholly_proven(read_case(path))


@pytest.mark.xfail(strict=True, reason="No form of the model shows these faults to their checks.")
@pytest.mark.parametrize(
    ("rewrite", "name"),
    [(rewrite, name) for rewrite, names in OPEN_NAMES.items() for name in names.split()],
)
def test_design_hides_no_open_fault(rewrite, name):
    assert not is_wholly_proven(rewrite_case(rewrite, find_case_path(name)))
