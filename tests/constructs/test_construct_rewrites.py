"""A faulty model must not become proven when it is written with a construct.

A lowering can hide a pattern from a lint, and the search then finds nothing.
"""

import zlib

import pytest

from retrycheck.model.errors import InvalidModelError
from tests.bugs.test_rewritten_cases import (
    FAULTY_VERDICTS,
    check_obligations,
    list_case_paths,
    list_faulty_obligations,
)
from tests.support import construct_rewrites
from tests.support.models import load_document, read_expected_verdicts
from tests.support.random_slices import IS_LONG_MODE
from tests.support.rewrites import read_case

SAMPLE_SIZE = 60
# The models that an earlier lowering has proven. Outside the long mode, a sample accompanies them.
PINNED_NAMES = {
    "extract_procedures": "",
    "add_message_types": "",
    "add_surrogate_keys": "race_skipped_join_bug status_twin ignored_conflict_bug echo_loop_bug",
    "add_queries_by_key": "early_unassign_bug shared_inbox_with_log_bug",
    "add_updates_by_key": (
        "race_skipped_join_bug test_in_where_bug charge_then_ignored_insert_bug"
    ),
    "add_mapping_tables": (
        "status_twin echo_loop_bug key_read_from_row_bug capture_by_later_request_bug "
        "copy_in_callee_bug operator_resend_bug dirty_flag_bug early_unassign_bug"
    ),
    "add_registering_calls": "withdraw_bug miss_beside_insert_bug pending_overwrites_webhook_bug",
    "add_directory_calls": "shared_ledger_key_bug early_unassign_bug ignored_flag_bug",
    "derive_provider_keys": "",
    "derive_row_keys": "copy_twin key_read_from_row_bug",
    "add_redundant_indexes": (
        "status_twin echo_loop_bug operator_resend_bug charge_then_ignored_insert_bug "
        "charge_before_lost_claim_twin early_return_bug duplicate_key_taken_for_own_bug"
    ),
    "merge_topics": (
        "pass_through_caller_bug two_topics_during_migration_bug void_before_booking_bug "
        "shared_ledger_key_bug cancel_and_ship_bug early_unassign_bug pickup_fee_bug"
    ),
    "merge_handlers": (
        "shared_inbox_delivery_id_bug worker_inserts_late_bug one_sided_join_bug "
        "shared_ledger_key_bug replay_after_two_bug"
    ),
    "merge_handlers_by_field": (
        "toggle_on_two_topics_bug one_sided_join_bug job_before_row_bug replay_after_two_bug"
    ),
    "merge_requests": (
        "operator_resend_bug cancel_during_booking_bug lookup_hides_loss_bug two_providers_bug "
        "reset_after_three_approvals_bug void_without_fact_bug"
    ),
    "add_finer_keys": "charge_then_ignored_insert_bug ignored_conflict_bug",
    "add_dead_letters": "retry_topic_same_inbox_bug",
    "make_transactional": "refund_bug retry_topic_control",
    "make_durable": (
        "cache_refresh_bug cas_miss_only_logged ship_after_check_no_write_bug two_providers_bug "
        "coarse_key_from_row_bug null_through_branch_bug job_before_commit_via_callee_bug "
        "eight_columns_block_bug operator_resends_late_bug same_event_bug "
        "two_results_equal_bug number_read_back_bug guard_reset_bug callee_not_found_after_delete"
    ),
}
# Outside the pinned models, these constructs can repair the faults of other requirements.
KEPT_REQUIREMENTS = {"make_durable": "/race_freedom", "make_transactional": "/idempotency"}


def iter_sampled_paths(rewrite):
    for path in list_case_paths():
        is_pinned = path.stem in PINNED_NAMES[rewrite].split()
        checksum = zlib.crc32(f"{rewrite}{path.stem}".encode())
        if is_pinned or IS_LONG_MODE or checksum % SAMPLE_SIZE == 0:
            yield path, is_pinned


def check_rewritten_case(rewrite, path, names):
    """Return the verdicts of `names`, or none if `rewrite` does not apply to the model."""
    case = read_case(path)
    if not (names and (result := getattr(construct_rewrites, rewrite)(case))):
        return []
    if isinstance(result, dict):
        pairs = (name.split("/") for name in names)
        names = [f"{result.get(name, name)}/{requirement}" for name, requirement in pairs]
    try:
        load_document(case.document)
    except InvalidModelError as error:
        assert {item.code for item in error.diagnostics} <= {
            "unsupported-construct",
            "type-mismatch",
        }
        return []
    return check_obligations(case, names)


@pytest.mark.parametrize("rewrite", PINNED_NAMES)
def test_rewritten_fault_is_not_proven(rewrite):
    checked_names = set()
    for path, is_pinned in iter_sampled_paths(rewrite):
        names = list_faulty_obligations(read_expected_verdicts(path), FAULTY_VERDICTS)
        suffix = "" if is_pinned else KEPT_REQUIREMENTS.get(rewrite, "")
        verdicts = check_rewritten_case(rewrite, path, [n for n in names if n.endswith(suffix)])
        assert "proven" not in verdicts, path
        checked_names.update([path.stem] if verdicts else [])
    assert checked_names and checked_names >= set(PINNED_NAMES[rewrite].split())


@pytest.mark.parametrize(
    "rewrite",
    ["extract_procedures", "add_message_types", "derive_provider_keys", "derive_row_keys"],
)
def test_equivalent_model_stays_proven(rewrite):
    verdicts = set()
    for path, _ in iter_sampled_paths(rewrite):
        names = list_faulty_obligations(read_expected_verdicts(path), ("proven",))
        verdicts.update(check_rewritten_case(rewrite, path, names))
        assert verdicts <= {"proven"}, path
    assert verdicts
