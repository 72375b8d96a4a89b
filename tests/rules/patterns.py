"""The cases of test_patterns.py: what each rule proves, and near misses."""

# One case to a line reads better than wrapped arguments.
# ruff: noqa: E501

import pytest

from retrycheck.schema.goals import Goal
from tests.rules.cases import (
    ADVANCE,
    ANNOUNCE,
    CHARGE,
    CHECK_THEN_INSERT,
    CLAIM,
    DECLINABLE,
    FINISH_CLAIM,
    INCREMENT,
    INSERT_INBOX,
    PAY,
    SERIAL,
    wrap_in_inbox,
    wrap_in_lock,
    wrap_in_transaction,
)

IDEMPOTENT = {"idempotency": True}
REPLAYED = {"result_replay": True}
SERIALIZED = {"serialization": {"key": "key"}}
ORDERED = {"ordering": {"key": "key"}}
RESUMABLE = {"recoverability": "resumable"}
GUARANTEED = {"recoverability": "guaranteed"}
ATOMIC = {"recoverability": "atomic"}
KEEPS_KEY = Goal("shop.own", "keeps_identity", ("id",), target="events", field="key")
ABSORBS = Goal("shop.own", "absorbs_duplicates", ("id",))
RACE_FREE = {"race_freedom": True}
INVARIANTS = Goal("shop.own", "invariants", ("id",))
RETRIED = {"delivery": "at_least_once"}
ONCE = {"delivery": "at_most_once"}

READ_THEN_WRITE = """
    {read: totals, key: input.key, as: current},
    {update: totals, key: input.key, set: {total: current.total + 1}}"""
LOCKED_READ_THEN_WRITE = READ_THEN_WRITE.replace("as: current", "for_update: true, as: current")
COMPARE_AND_SET = """
    {read: orders, key: input.key, as: current},
    {update: orders, key: input.key, where: row.version == current.version,
     set: {stock: current.stock + 1, version: current.version + 1}, as: swapped},
    {if: not swapped, then: [{fail: conflict}]}"""
PAY_AND_ANNOUNCE = wrap_in_transaction(f"{PAY}, {{if: paid, then: [{ANNOUNCE}]}}")
STORE_TOKEN = """
    {let: {new_token: fresh()}},
    {insert: replies, key: [own, input.id], values: {token: new_token}, on_conflict: ignore}"""
RETURN_STORED_TOKEN = """
    {read: replies, key: [own, input.id], as: stored}, {return: ok, values: {token: stored.token}}"""
RESERVE_OR_REFUSE = f"""
    {{update: orders, key: input.key, where: row.stock > 0, set: {{stock: row.stock - 1}}, as: held}},
    {{if: not held, then: [{ANNOUNCE}]}}"""
ANNOUNCE_WHEN_TWO = wrap_in_inbox(
    f"{{read: totals, key: input.key, as: t}}, {{if: t.total == 2, then: [{ANNOUNCE}]}}"
)
FORWARD = "{publish: events, values: {id: input.id, key: input.key}}"
FORWARD_FRESH_KEY = "{publish: events, outbox: out, values: {id: input.id, key: fresh()}}"
PURGE = "{delete: inbox, key: [own, input.id]}"
REOPEN = "{update: orders, key: input.key, set: {status: new}}"
REWIND = "{update: positions, key: input.key, set: {version: 0}}"
OVERWRITE = "{update: positions, key: input.key, set: {token: input.id}}"
FRAUD_CHECK = "{call: fraud, as: f}, {if: f.outcome == denied, then: [{return: denied}]}"
CHECK_STOCK = """
    {read: orders, key: input.key, as: current},
    {if: current.stock > 0, then: [{update: orders, key: input.key, set: {stock: row.stock - 1}}]}"""
LOCKED_CHECK_STOCK = CHECK_STOCK.replace("as: current", "for_update: true, as: current")
CHARGE_ITEMS = "{for_each: input.items, as: item, steps: [{call: psp, key: [input.id, item]}]}"
LOG_ERROR = "{call: mail, values: {id: input.id}, bookkeeping: true, on_timeout: []}"
STORE_LABEL = "{call: store, key: input.id, values: {label: input.key}}"
CREATE_HOLD = "{insert: holds, key: input.key, on_conflict: ignore}"
MARK_HOLD = "{update: holds, key: input.key, set: {reason: late}}"
RECORD_VERSION = wrap_in_transaction("""
    {insert: positions, key: input.key, values: {version: input.version}, on_conflict: update,
     where: row.version < input.version, as: advanced},
    {if: advanced, then: [{insert: history, key: input.key}]}""")
RECORD_PAYMENT = f"{PAY}, {{if: paid, then: [{{insert: history, key: input.key}}]}}"
LAGGING_READ = "{read: holds, key: input.key, lagging: true, as: h}"
LAGGING_RESULT = RETURN_STORED_TOKEN.replace(
    "as: stored}", "lagging: true, as: stored}, {if: not exists(stored), then: [{fail: later}]}"
)
LOOKUP = "{lookup: psp, key: input.id, as: earlier}"
CREATE_CLAIM = (
    "{insert: claims, key: [own, input.id], values: {stage: started}, on_conflict: ignore}"
)
WORKING_CLAIMS = {"claims": {"bookkeeping": False}}
SWEEPER = {
    "claims": (
        "row.stage == started",
        "{update: claims, key: [input.consumer, input.id], set: {stage: done}}",
    )
}
RESTOCKER = {"orders": ("row.stock == 0", "{update: orders, key: input.key, set: {stock: 1}}")}
REOPENER = {"orders": ("row.stock == 0", "{update: orders, key: input.key, set: {status: new}}")}
LOCKED_COPY = "{read: totals, key: input.key, for_update: true, as: t}, {call: psp, key: input.id, values: {amount: t.total}}"
RESET_TOTAL = "{update: totals, key: input.key, set: {total: 0}}"
IGNORE_TIMEOUT = "{call: psp, key: input.id, on_timeout: []}"
INSERT_HOLD = "{insert: holds, key: input.id}"
EMPTY_HOLDS = {"holds": {"initial": "absent"}}
STOCK_INVARIANT = {"orders": {"invariant": "row.stock >= 0"}}
STATUS_TRANSITIONS = {"orders": {"transitions": {"status": {"new": ["paid"], "paid": ["sent"]}}}}
INBOX_RETENTION = {"inbox": {"retention": "24h"}}
CONNECTED = {"connection_loss": "excluded"}
MEMBER_FACTS = {"pool", "routing", "concurrency", "handoff"}


def declare_case(name, expected, *arguments, **options):
    """`expected` is `(rule, attributes of the consumed facts)`, a rule without facts, or `None`."""
    return pytest.param(expected, arguments, options, id=name)


# fmt: off
PROVEN = [
    declare_case("read_only", "no-work", IDEMPOTENT, "{read: totals, key: input.key}"),
    declare_case("inbox", "guarded-work", IDEMPOTENT, wrap_in_inbox(INCREMENT)),
    declare_case("absorbs", "guarded-work", ABSORBS, wrap_in_inbox(INCREMENT), facts=ONCE),
    declare_case("provider_key", "guarded-work", IDEMPOTENT, "{call: psp, key: input.id, retry: true}"),
    declare_case("composed", "guarded-work", IDEMPOTENT, f"{DECLINABLE}, {wrap_in_inbox(ANNOUNCE)}, {FORWARD}"),
    declare_case("status_per_key", "guarded-work", {"idempotency": {"key": "key"}}, PAY_AND_ANNOUNCE),
    declare_case("version", "guarded-work", IDEMPOTENT, ADVANCE, ADVANCE),
    declare_case("claim", "guarded-work", IDEMPOTENT, f"{CLAIM}, {CHARGE}, {FINISH_CLAIM}"),
    declare_case("final_value", "guarded-work", IDEMPOTENT, OVERWRITE.replace("input.key", "input.id")),
    declare_case("check_under_lock", "guarded-work", IDEMPOTENT, wrap_in_lock(wrap_in_transaction(CHECK_THEN_INSERT))),
    declare_case("check_serializable", "guarded-work", IDEMPOTENT, wrap_in_transaction(CHECK_THEN_INSERT, "serializable")),
    declare_case("check_on_member", ("guarded-work", MEMBER_FACTS), IDEMPOTENT, wrap_in_transaction(CHECK_THEN_INSERT), facts=SERIAL | RETRIED),
    declare_case("deduplicated_peer", "guarded-work", IDEMPOTENT, ANNOUNCE_WHEN_TWO, wrap_in_inbox(INCREMENT).replace("own", "peer"), tables={"totals": {"initial": {"total": [0, 1]}}}),
    declare_case("unobserved_peer", "guarded-work", IDEMPOTENT, wrap_in_inbox(INCREMENT), INCREMENT),
    declare_case("at_most_once", ("single-delivery", {"delivery"}), IDEMPOTENT, INCREMENT, facts=ONCE),
    declare_case("stored_result", "stable-result", REPLAYED, f"{STORE_TOKEN}, {RETURN_STORED_TOKEN}", is_request=True),
    declare_case("replayed_reply", "stable-result", REPLAYED, f"{DECLINABLE}, {{return: ok, values: {{id: r.id}}}}", is_request=True),
    declare_case("claim_result", "stable-result", REPLAYED, f"{CLAIM}, {DECLINABLE}, {FINISH_CLAIM}", is_request=True),
    declare_case("session_lock", "exclusive-windows", SERIALIZED, wrap_in_lock(READ_THEN_WRITE), wrap_in_lock(INCREMENT)),
    declare_case("row_lock", "exclusive-windows", SERIALIZED, wrap_in_transaction(LOCKED_READ_THEN_WRITE), INCREMENT),
    declare_case("snapshot", "exclusive-windows", SERIALIZED, wrap_in_transaction(READ_THEN_WRITE, "snapshot"), INCREMENT),
    declare_case("compare_and_set", "exclusive-windows", SERIALIZED, COMPARE_AND_SET),
    declare_case("serial_member", ("exclusive-windows", MEMBER_FACTS), SERIALIZED, READ_THEN_WRITE, INCREMENT, facts=SERIAL),
    declare_case("version_order", "version-guard", ORDERED, wrap_in_transaction(f"{ADVANCE}, {{if: advanced, then: [{ANNOUNCE}]}}"), ADVANCE),
    declare_case("ordered_inbox", ("ordered-transport", {*MEMBER_FACTS, "delivery", "after_failure", "ordering", "publish_order"}), ORDERED, wrap_in_inbox(OVERWRITE), facts=SERIAL | RETRIED),
    declare_case("ordered_once", ("ordered-transport", {*MEMBER_FACTS, "delivery", "ordering", "publish_order"}), ORDERED, OVERWRITE, facts=SERIAL | ONCE),
    declare_case("outbox", ("resumed-work", {"delivery"}), GUARANTEED, PAY_AND_ANNOUNCE, facts=SERIAL | RETRIED),
    declare_case("call_commit_publish", "resumed-work", RESUMABLE, f"{DECLINABLE}, {wrap_in_inbox(RESERVE_OR_REFUSE)}, {FORWARD}"),
    declare_case("claim_takeover", "resumed-work", RESUMABLE, f"{CLAIM}, {CHARGE}, {FINISH_CLAIM}"),
    declare_case("busy_lock_fails", "resumed-work", RESUMABLE, wrap_in_lock(CHARGE, "ttl", on_busy="{fail: busy}")),
    declare_case("conflict_retried", "resumed-work", RESUMABLE, wrap_in_inbox(COMPARE_AND_SET)),
    declare_case("required_step", "resumed-work", RESUMABLE, wrap_in_inbox(INCREMENT.replace("key:", "required: true, key:"))),
    declare_case("unkeyed_calls", "resumed-work", RESUMABLE, f"{{call: mail}}, {INCREMENT}"),
    declare_case("one_commit", "single-effect", ATOMIC, f"{FRAUD_CHECK}, {wrap_in_inbox(f'{INCREMENT}, {ANNOUNCE}')}", is_request=True),
    declare_case("fresh_identity", "determined-field", KEEPS_KEY, ANNOUNCE),
    declare_case("forwarded_identity", "determined-field", KEEPS_KEY, FORWARD),
    declare_case("guarded_fresh_field", "determined-field", KEEPS_KEY, wrap_in_inbox(FORWARD_FRESH_KEY)),
    declare_case("fresh_field_once", ("determined-field", {"delivery"}), KEEPS_KEY, FORWARD_FRESH_KEY, facts=ONCE),
    declare_case("locked_check", "current-reads", RACE_FREE, wrap_in_transaction(LOCKED_CHECK_STOCK)),
    declare_case("check_in_snapshot", "current-reads", RACE_FREE, wrap_in_transaction(CHECK_STOCK, "snapshot")),
    declare_case("check_under_session_lock", "current-reads", RACE_FREE, wrap_in_lock(CHECK_STOCK), wrap_in_lock(CHECK_STOCK)),
    declare_case("check_with_version", "current-reads", RACE_FREE, COMPARE_AND_SET),
    declare_case("guarded_decrement", "kept-conditions", INVARIANTS, RESERVE_OR_REFUSE, tables=STOCK_INVARIANT),
    declare_case("locked_decrement", "kept-conditions", INVARIANTS, wrap_in_transaction(LOCKED_CHECK_STOCK), tables=STOCK_INVARIANT),
    declare_case("guarded_transition", "kept-conditions", INVARIANTS, PAY, tables=STATUS_TRANSITIONS),
    declare_case("call_under_session_lock", ("exclusive-windows", {"connection_loss", "late_calls"}), SERIALIZED, wrap_in_lock(f"{READ_THEN_WRITE}, {CHARGE}"), service_facts=CONNECTED, external_facts={"late_calls": "excluded"}),
    declare_case("loop_with_element_key", "guarded-work", IDEMPOTENT, CHARGE_ITEMS),
    declare_case("loop_resumed", "resumed-work", RESUMABLE, CHARGE_ITEMS),
    declare_case("retention_above_window", ("guarded-work", {"retry_window"}), IDEMPOTENT, wrap_in_inbox(INCREMENT), tables=INBOX_RETENTION, facts={"retry_window": "1h"}),
    declare_case("overwrite_with_equal_values", "guarded-work", IDEMPOTENT, STORE_LABEL),
    declare_case("error_handler_fails", "guarded-work", IDEMPOTENT, wrap_in_inbox(INCREMENT).replace("isolation", "on_error: [{fail: database}], isolation")),
    declare_case("error_handler_logs", "guarded-work", IDEMPOTENT, wrap_in_inbox(INCREMENT).replace("isolation", f"on_error: [{LOG_ERROR}, {{fail: database}}], isolation")),
    declare_case("error_handler_logs_before_resumption", "resumed-work", RESUMABLE, f"{wrap_in_inbox(INCREMENT)}, {CHARGE}".replace("isolation", f"on_error: [{LOG_ERROR}, {{fail: database}}], isolation")),
    declare_case("peer_appends_same_label", "resumed-work", RESUMABLE, wrap_in_inbox(RECORD_PAYMENT), wrap_in_inbox(RECORD_PAYMENT.replace("status: paid", "status: sent")).replace("own", "peer"), facts={"early_inputs": "excluded"}),
    declare_case("early_input_excluded", ("resumed-work", {"early_inputs"}), RESUMABLE, MARK_HOLD, CREATE_HOLD, facts={"early_inputs": "excluded"}),
    declare_case("lagging_check_before_keyed_call", "guarded-work", IDEMPOTENT, f"{LAGGING_READ}, {{if: exists(h), then: [{CHARGE}]}}", CREATE_HOLD),
    declare_case("lagging_read_of_stored_result", "stable-result", REPLAYED, f"{STORE_TOKEN}, {LAGGING_RESULT}", is_request=True),
    declare_case("lookup_is_no_read", "current-reads", RACE_FREE, f"{LOOKUP}, {{if: not exists(earlier), then: [{CHARGE}, {INCREMENT}]}}"),
    declare_case("sweeper_sets_same_literal", "current-reads", RACE_FREE, f"{CREATE_CLAIM}, {CHARGE}, {FINISH_CLAIM}", pollers=SWEEPER, tables=WORKING_CLAIMS),
    declare_case("poller_of_unobserved_rows", "guarded-work", IDEMPOTENT, wrap_in_inbox(PAY), pollers=RESTOCKER),
    declare_case("late_call_after_resend", "exclusive-windows", {"serialization": {"key": "id"}}, f"{INSERT_INBOX}, {{if: is_new, then: [{{call: mail, retry: true}}]}}"),
    declare_case("unnoticed_timeout", "guarded-work", IDEMPOTENT, f"{IGNORE_TIMEOUT}, {wrap_in_inbox(INCREMENT)}"),
    declare_case("peer_overwrites_twice", "guarded-work", IDEMPOTENT, wrap_in_inbox(f"{{read: positions, key: input.key, as: p}}, {{if: p.token == input.key, then: [{ANNOUNCE}]}}"), OVERWRITE),
    declare_case("guarded_plain_insert", "resumed-work", RESUMABLE, wrap_in_inbox(INSERT_HOLD), tables=EMPTY_HOLDS),
    declare_case("stale_version_is_not_early", "resumed-work", RESUMABLE, RECORD_VERSION, RECORD_VERSION.replace("key: input.key}]", "key: input.id}]"), tables={"positions": {"initial": "any"}}),
]
NEAR_MISSES = [
    declare_case("inbox_purged", None, IDEMPOTENT, wrap_in_inbox(INCREMENT), PURGE),
    declare_case("inbox_not_unique", None, IDEMPOTENT, wrap_in_inbox(INCREMENT), tables={"inbox": {"unique": False}}),
    declare_case("class_wider_than_inbox", None, {"idempotency": {"key": "key"}}, wrap_in_inbox(INCREMENT)),
    declare_case("joined_without_shared_guard", None, {"idempotency": {"key": "id", "with": "peer"}}, CHARGE, "{call: bank, key: input.id}"),
    declare_case("call_in_transaction", None, IDEMPOTENT, wrap_in_inbox("{call: mail}")),
    declare_case("resent_call", None, IDEMPOTENT, f"{INSERT_INBOX}, {{if: is_new, then: [{{call: mail, retry: true}}]}}"),
    declare_case("status_reopened", None, IDEMPOTENT, PAY_AND_ANNOUNCE, REOPEN),
    declare_case("version_rewound", None, IDEMPOTENT, ADVANCE, REWIND),
    declare_case("shared_overwrite", None, IDEMPOTENT, OVERWRITE),
    declare_case("check_under_lease", None, IDEMPOTENT, wrap_in_lock(wrap_in_transaction(CHECK_THEN_INSERT), "ttl")),
    declare_case("check_in_two_commits", None, IDEMPOTENT, wrap_in_lock(CHECK_THEN_INSERT)),
    declare_case("retry_takes_other_branch", None, IDEMPOTENT, wrap_in_transaction(f"{PAY}, {{if: not paid, then: [{FORWARD}]}}")),
    declare_case("timeout_fallback", None, IDEMPOTENT, "{call: psp, key: input.id, on_timeout: [{call: bank, key: input.id}]}"),
    declare_case("guarded_timeout_fallback", None, IDEMPOTENT, f"{INSERT_INBOX}, {{if: is_new, then: [{{call: psp, key: input.id, on_timeout: [{{call: mail}}]}}]}}"),
    declare_case("row_created_between_attempts", None, IDEMPOTENT, wrap_in_lock(f"{{insert: totals, key: input.key, values: {{total: 1}}, on_conflict: ignore}}, {{read: holds, key: input.key, as: h}}, {{if: h.reason == late, then: [{CHARGE}]}}"), wrap_in_lock("{read: totals, key: input.key, as: t}, {if: exists(t), then: [{insert: holds, key: input.key, values: {reason: late}, on_conflict: ignore}]}"), tables={"totals": {"initial": "absent"}, "holds": {"initial": "absent"}}),
    declare_case("duplicate_outcome", None, IDEMPOTENT, f"{{call: strict, key: input.id, as: r}}, {{if: r.outcome == conflict, then: [{FORWARD}]}}"),
    declare_case("busy_branch", None, IDEMPOTENT, wrap_in_lock("{read: totals, key: input.key}", key="input.id", on_busy=CHARGE)),
    declare_case("at_most_once_request", None, IDEMPOTENT, INCREMENT, facts=ONCE, is_request=True),
    declare_case("at_most_once_absorbs", None, ABSORBS, INCREMENT, facts=ONCE),
    declare_case("at_most_once_fallback", None, IDEMPOTENT, "{call: mail, on_timeout: [{call: psp}]}", facts=ONCE),
    declare_case("result_not_read_back", None, REPLAYED, f"{STORE_TOKEN}, {{return: ok, values: {{token: new_token}}}}", is_request=True),
    declare_case("result_rewritten", None, REPLAYED, f"{STORE_TOKEN}, {RETURN_STORED_TOKEN}", "{update: replies, key: [own, input.id], set: {token: input.key}}", is_request=True),
    declare_case("result_from_stale_snapshot", None, REPLAYED, wrap_in_transaction(f"{{read: replies, key: [own, input.id]}}, {STORE_TOKEN}, {RETURN_STORED_TOKEN}", "mysql_repeatable_read"), is_request=True),
    declare_case("result_of_lookup", None, REPLAYED, FRAUD_CHECK, is_request=True),
    declare_case("lease", None, SERIALIZED, wrap_in_lock(READ_THEN_WRITE, "ttl")),
    declare_case("lock_on_other_key", None, SERIALIZED, wrap_in_lock(READ_THEN_WRITE, key="input.id")),
    declare_case("peer_without_lock", None, SERIALIZED, wrap_in_lock(READ_THEN_WRITE), INCREMENT),
    declare_case("peer_keeps_version", None, SERIALIZED, COMPARE_AND_SET, REOPEN),
    declare_case("publish_after_version", None, ORDERED, f"{ADVANCE}, {{if: advanced, then: [{FORWARD}]}}"),
    declare_case("ordered_redelivery", None, ORDERED, OVERWRITE, facts=SERIAL | RETRIED),
    declare_case("ordered_but_dropped", None, ORDERED, wrap_in_inbox(OVERWRITE), facts=SERIAL | {"delivery": "best_effort"}),
    declare_case("ordered_but_requeued", None, ORDERED, wrap_in_inbox(OVERWRITE), facts=SERIAL | RETRIED | {"after_failure": "requeue"}),
    declare_case("dropped", None, GUARANTEED, PAY_AND_ANNOUNCE),
    declare_case("dual_write", None, RESUMABLE, f"{PAY}, {{if: paid, then: [{FORWARD}]}}"),
    declare_case("lookup_before_two_effects", None, RESUMABLE, f"{FRAUD_CHECK}, {CHARGE}, {FORWARD}"),
    declare_case("claim_done_too_early", None, RESUMABLE, f"{CLAIM}, {FINISH_CLAIM}, {CHARGE}"),
    declare_case("timeout_swallowed", None, RESUMABLE, "{call: psp, key: input.id, on_timeout: []}"),
    declare_case("busy_lock_returns", None, RESUMABLE, wrap_in_lock(CHARGE, on_busy="{return: ok}")),
    declare_case("lock_survives_crash", None, RESUMABLE, wrap_in_lock(CHARGE, "unlimited")),
    declare_case("refused_by_provider", None, RESUMABLE, "{call: psp, key: input.key, values: {id: input.id}}"),
    declare_case("declined_forever", None, RESUMABLE, DECLINABLE.replace("return: declined", "fail: declined")),
    declare_case("invalid_input_with_rejection", None, RESUMABLE, f"{{if: input.urgent, then: [{{fail: invalid}}]}}, {wrap_in_lock(CHARGE, on_busy='{return: busy, rejected: true}')}", is_request=True),
    declare_case("null_from_peer", None, RESUMABLE, wrap_in_inbox(INCREMENT), "{update: totals, key: input.key, set: {total: null}}"),
    declare_case("required_step_guarded", None, RESUMABLE, PAY.replace("key:", "required: true, key:")),
    declare_case("unlocked_read", None, RESUMABLE, wrap_in_inbox(f"{READ_THEN_WRITE}, {{if: current.total == 1, then: [{ANNOUNCE}]}}")),
    declare_case("row_deleted_between_commits", None, RESUMABLE, f"{wrap_in_inbox('{update: orders, key: input.key, set: {stock: row.stock + 1}}')}, {PAY}", "{delete: orders, key: input.key}"),
    declare_case("duplicate_outcome_observed", None, RESUMABLE, f"{{call: strict, key: input.id, as: r, bookkeeping: true}}, {{if: r.outcome == ok, then: [{FORWARD}]}}"),
    declare_case("member_released_between_commits", None, RESUMABLE, wrap_in_inbox(f"{{read: holds, key: input.key, as: h}}, {{if: exists(h), then: [{ANNOUNCE}]}}") + ", {insert: holds, key: input.key, on_conflict: ignore}", facts=SERIAL | {"after_failure": "requeue"}),
    declare_case("unkeyed_outcome_in_where", None, RESUMABLE, "{call: coin, as: r}, {update: orders, key: input.id, where: r.outcome == tails, set: {stock: 5}}"),
    declare_case("two_effects", None, ATOMIC, f"{CHARGE}, {FORWARD}", is_request=True),
    declare_case("fresh_field", None, KEEPS_KEY, FORWARD_FRESH_KEY),
    declare_case("identity_from_key", None, KEEPS_KEY, "{publish: events, values: {id: input.key, key: input.id}}"),
    declare_case("two_sends_in_one_attempt", None, KEEPS_KEY, wrap_in_inbox(f"{FORWARD_FRESH_KEY}, {FORWARD_FRESH_KEY}")),
    declare_case("unlocked_check", None, RACE_FREE, wrap_in_transaction(CHECK_STOCK)),
    declare_case("check_in_mysql_snapshot", None, RACE_FREE, wrap_in_transaction(CHECK_STOCK, "mysql_repeatable_read")),
    declare_case("check_beside_unlocked_peer", None, RACE_FREE, wrap_in_lock(READ_THEN_WRITE), INCREMENT),
    declare_case("delete_overwrites_change", None, RACE_FREE, f"{RESERVE_OR_REFUSE.replace(ANNOUNCE, FORWARD)}, {{delete: orders, key: input.key}}", tables={"orders": {"initial": "any"}}),
    declare_case("skipped_write_never_matches", None, RACE_FREE, "{read: holds, key: input.id, as: h}, {if: exists(h), then: [{delete: holds, key: fresh()}]}, {insert: holds, key: input.key, values: {reason: late}, on_conflict: update}"),
    declare_case("unlocked_decrement", None, INVARIANTS, wrap_in_transaction(CHECK_STOCK), tables=STOCK_INVARIANT),
    declare_case("unguarded_transition", None, INVARIANTS, REOPEN, tables=STATUS_TRANSITIONS),
    declare_case("call_after_lost_connection", None, SERIALIZED, wrap_in_lock(f"{READ_THEN_WRITE}, {CHARGE}"), external_facts={"late_calls": "excluded"}),
    declare_case("row_lock_lost_before_call", None, SERIALIZED, wrap_in_transaction(f"{LOCKED_READ_THEN_WRITE}, {CHARGE}"), external_facts={"late_calls": "excluded"}),
    declare_case("row_lock_lost_before_rollback", None, SERIALIZED, wrap_in_transaction(f"{LOCKED_COPY}, {{fail: conflict}}"), external_facts={"late_calls": "excluded"}),
    declare_case("copy_is_reset_after_commit", None, RACE_FREE, f"{wrap_in_transaction(LOCKED_COPY)}, {RESET_TOTAL}", INCREMENT),
    declare_case("late_call", None, SERIALIZED, wrap_in_lock(f"{READ_THEN_WRITE}, {CHARGE}"), service_facts=CONNECTED),
    declare_case("loop_without_key", None, IDEMPOTENT, CHARGE_ITEMS.replace("psp", "mail")),
    declare_case("retention_below_window", None, IDEMPOTENT, wrap_in_inbox(INCREMENT), tables=INBOX_RETENTION, facts={"retry_window": "14d"}),
    declare_case("overwrite_with_fresh_value", None, IDEMPOTENT, STORE_LABEL.replace("input.key", "fresh()")),
    declare_case("overwrite_of_shared_key", None, IDEMPOTENT, "{call: store, key: input.key, values: {label: input.id}}"),
    declare_case("error_swallowed", None, RESUMABLE, wrap_in_inbox(INCREMENT).replace("isolation", "on_error: [], isolation")),
    declare_case("error_handler_does_work", None, IDEMPOTENT, wrap_in_inbox(INCREMENT).replace("isolation", "on_error: [{call: mail}, {fail: database}], isolation")),
    declare_case("error_logged_and_swallowed", None, RESUMABLE, wrap_in_inbox(INCREMENT).replace("isolation", f"on_error: [{LOG_ERROR}], isolation")),
    declare_case("log_timeout_swallows_error", None, RESUMABLE, wrap_in_inbox(INCREMENT).replace("isolation", "on_error: [{call: mail, bookkeeping: true, on_timeout: [{return: ok}]}, {fail: database}], isolation")),
    declare_case("early_input", None, RESUMABLE, MARK_HOLD, CREATE_HOLD),
    declare_case("lagging_guard", None, IDEMPOTENT, wrap_in_lock(wrap_in_transaction(CHECK_THEN_INSERT.replace("as: seen", "lagging: true, as: seen")))),
    declare_case("replica_lacks_initial_row", None, REPLAYED, f"{LAGGING_READ}, {{if: exists(h), then: [{{return: found}}]}}", is_request=True),
    declare_case("lagging_check_under_lock", None, RACE_FREE, wrap_in_lock(CHECK_STOCK.replace("as: current", "lagging: true, as: current"))),
    declare_case("lookup_decides_result", None, REPLAYED, f"{LOOKUP}, {{if: exists(earlier), then: [{{return: known}}]}}, {CHARGE}", is_request=True),
    declare_case("poller_reopens_status", None, IDEMPOTENT, PAY_AND_ANNOUNCE, pollers=REOPENER),
    declare_case("plain_insert_before_guard", None, RESUMABLE, f"{INSERT_HOLD}, {wrap_in_inbox(INCREMENT)}", tables=EMPTY_HOLDS),
    declare_case("plain_insert_of_shared_key", None, RESUMABLE, wrap_in_inbox(INSERT_HOLD.replace("input.id", "input.key")), tables=EMPTY_HOLDS),
    declare_case("rejection_after_work", None, RESUMABLE, f"{CHARGE}, {{if: input.urgent, then: [{{return: invalid, rejected: true}}]}}", is_request=True),
]
REPEATS = [
    declare_case("direct_publish", [0], IDEMPOTENT, FORWARD),
    declare_case("fresh_message", [], IDEMPOTENT, wrap_in_inbox(ANNOUNCE)),
    declare_case("guarded_message", [], IDEMPOTENT, wrap_in_inbox(FORWARD.replace("values", "outbox: out, values"))),
    declare_case("rolled_back_guard", [3], IDEMPOTENT, wrap_in_inbox(FORWARD)),
    declare_case("two_inputs", [3], IDEMPOTENT, wrap_in_inbox("{publish: events, outbox: out, values: {id: input.key, key: input.key}}")),
    declare_case("peer_sends_it_too", [3], IDEMPOTENT, wrap_in_inbox(f"{FORWARD.replace('values', 'outbox: out, values')}, {INCREMENT}"), f"{INCREMENT}, {FORWARD}"),
    declare_case("guarded_call", [], IDEMPOTENT, f"{INSERT_INBOX}, {{if: is_new, then: [{{call: remote.accept, values: {{id: input.id, key: input.key}}}}]}}"),
    declare_case("resent_call", [2], IDEMPOTENT, f"{INSERT_INBOX}, {{if: is_new, then: [{{call: remote.accept, retry: true, values: {{id: input.id, key: input.key}}}}]}}"),
    declare_case("unconsumed_delivery_fact", [0], IDEMPOTENT, FORWARD, facts=ONCE),
    declare_case("consumed_delivery_fact", [], IDEMPOTENT, f"{FORWARD}, {INCREMENT}", facts=ONCE),
]
# fmt: on
