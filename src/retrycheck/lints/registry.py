"""Lists each lint. `tests/plan/lint_examples.yaml` names a faulty model that only it catches."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any, Generic, NamedTuple, TypeVar

from msgspec.structs import replace

from retrycheck.lints.aliased_rows import iter_aliased_rows
from retrycheck.lints.aliased_tables import iter_aliased_tables
from retrycheck.lints.call_cycles import iter_call_cycles, iter_lock_cycles
from retrycheck.lints.chains import Chains
from retrycheck.lints.compensations import iter_blind_compensations
from retrycheck.lints.constructs.client_settings import iter_aborted_records, iter_affected_rows
from retrycheck.lints.constructs.derived_nulls import iter_null_arguments
from retrycheck.lints.constructs.restarts import iter_workflow_restarts
from retrycheck.lints.constructs.signals import iter_early_signals, iter_late_signals
from retrycheck.lints.consumed_values import iter_allocated_numbers, iter_late_resets
from retrycheck.lints.crossed_copies import iter_crossed_copies
from retrycheck.lints.crossed_decisions import iter_crossed_decisions
from retrycheck.lints.crossed_settings import iter_crossed_settings
from retrycheck.lints.deferred_writes import iter_deferred_writes
from retrycheck.lints.double_routes import iter_double_routes
from retrycheck.lints.dropped_retries import iter_dropped_retries
from retrycheck.lints.early_calls import iter_early_calls
from retrycheck.lints.early_invalidations import iter_early_invalidations
from retrycheck.lints.early_reads import iter_early_jobs, iter_early_queries, iter_lagging_reads
from retrycheck.lints.external_reads import iter_external_reads, iter_shared_lookups
from retrycheck.lints.fault_answers import iter_fault_answers
from retrycheck.lints.forwarded_nulls import iter_forwarded_nulls
from retrycheck.lints.forwarded_siblings import iter_forwarded_siblings
from retrycheck.lints.guarded_amounts import iter_guarded_amounts
from retrycheck.lints.ignored_declines import iter_ignored_declines
from retrycheck.lints.ignored_misses import iter_ignored_misses
from retrycheck.lints.job_keys import iter_job_keys
from retrycheck.lints.large_expressions import iter_large_expressions
from retrycheck.lints.late_compensations import iter_late_compensations
from retrycheck.lints.late_copies import iter_late_copies
from retrycheck.lints.late_invalidations import iter_late_invalidations
from retrycheck.lints.late_transitions import iter_late_transitions
from retrycheck.lints.loop_sends import iter_loop_sends
from retrycheck.lints.message_cycles import iter_message_cycles
from retrycheck.lints.outdated_replies import iter_late_releases, iter_outdated_replies
from retrycheck.lints.overtaken_messages import iter_blind_statuses
from retrycheck.lints.partial_identities import iter_partial_identities
from retrycheck.lints.pending_statuses import iter_delegated_statuses, iter_pending_statuses
from retrycheck.lints.provider_replies import iter_provider_replies
from retrycheck.lints.published_copies import iter_reordered_copies, iter_unraised_versions
from retrycheck.lints.questions.effect_keys import iter_effect_keys
from retrycheck.lints.questions.fallbacks import iter_fallbacks
from retrycheck.lints.questions.ignored_rows import iter_ignored_rows
from retrycheck.lints.questions.late_inputs import iter_late_inputs
from retrycheck.lints.questions.sent_settings import iter_sent_settings
from retrycheck.lints.questions.shared_amounts import iter_shared_amounts
from retrycheck.lints.questions.write_orders import (
    iter_overtaken_jobs,
    iter_unordered_jobs,
    iter_unordered_writes,
)
from retrycheck.lints.recorded_misses import iter_recorded_misses
from retrycheck.lints.recurring_payments import iter_recurring_payments
from retrycheck.lints.rejected_jobs import iter_rejected_jobs
from retrycheck.lints.remote_erasures import iter_erasures
from retrycheck.lints.remote_marks import iter_remote_marks
from retrycheck.lints.remote_reads import (
    iter_read_back_fields,
    iter_replaced_rows,
    iter_second_copies,
    iter_stale_decisions,
    iter_stale_projections,
    iter_stale_reads,
    iter_unmonitored_writes,
)
from retrycheck.lints.repeated_credits import iter_repeated_credits
from retrycheck.lints.repeated_jobs import iter_repeated_jobs
from retrycheck.lints.repeated_transitions import iter_repeated_transitions
from retrycheck.lints.reread_amounts import iter_reread_amounts
from retrycheck.lints.resends import iter_resends
from retrycheck.lints.returning_messages import iter_returning_messages
from retrycheck.lints.reversed_amounts import iter_reversed_amounts
from retrycheck.lints.row_reactions import RowReactions
from retrycheck.lints.separate_counters import iter_separate_counters
from retrycheck.lints.separated_allocations import iter_separated_allocations
from retrycheck.lints.shared_arguments import iter_shared_arguments
from retrycheck.lints.shared_flags import iter_shared_flags
from retrycheck.lints.sibling_payments import iter_sibling_payments
from retrycheck.lints.skews import iter_missed_inserts, iter_read_skews
from retrycheck.lints.skipped_stages import iter_skipped_stages
from retrycheck.lints.split_handlers import iter_split_handlers
from retrycheck.lints.stored_keys import iter_stored_keys
from retrycheck.lints.stored_values import iter_stored_values
from retrycheck.lints.tombstones import iter_expiring_tombstones
from retrycheck.lints.unclaimed_calls import iter_unclaimed_calls
from retrycheck.lints.uncommitted_rows import iter_early_sends
from retrycheck.lints.unjoined_senders import iter_unjoined_senders
from retrycheck.lints.unrecorded_work import iter_unrecorded_work
from retrycheck.lints.unwritten_rows import iter_unwritten_rows
from retrycheck.lints.version_guards import iter_version_guards
from retrycheck.relations.early_requests import iter_early_exclusions
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard

_Context = TypeVar("_Context")


class Lint(NamedTuple, Generic[_Context]):
    """`find` yields the hazards of one operation. Each reason ends with `code`."""

    code: str
    find: Callable[[_Context, ServiceProfile, str], Iterable[Hazard]]


class Analysis(Generic[_Context]):
    """Lints that share a context, and form one query for each operation."""

    def __init__(
        self, create_context: Callable[[Relations], _Context], *lints: Lint[_Context]
    ) -> None:
        self._create_context, self.lints = create_context, lints

    def __call__(
        self, relations: Relations, profile: ServiceProfile, name: str
    ) -> Iterator[Hazard]:
        context = self._create_context(relations)
        for code, find in self.lints:
            for hazard in find(context, profile, name):
                yield replace(hazard, reason=hazard.reason and f"{hazard.reason} [{code}]")


def _get_relations(relations: Relations) -> Relations:
    return relations


# An edit repeats only the queries that have read it.
ANALYSES: tuple[Analysis[Any], ...] = (
    Analysis(
        Chains,
        Lint("deferred-write", iter_deferred_writes),
        Lint("provider-reply", iter_provider_replies),
        Lint("late-transition", iter_late_transitions),
    ),
    Analysis(
        Chains,
        Lint("erased-value", iter_erasures),
        Lint("stored-value", iter_stored_values),
        Lint("aliased-row", iter_aliased_rows),
        Lint("early-invalidation", iter_early_invalidations),
        Lint("replaced-row", iter_replaced_rows),
        Lint("read-skew", iter_read_skews),
        Lint("missed-insert", iter_missed_inserts),
        Lint("ignored-miss", iter_ignored_misses),
        Lint("outdated-reply", iter_outdated_replies),
        Lint("shared-argument", iter_shared_arguments),
        Lint("reordered-copy", iter_reordered_copies),
        Lint("unraised-version", iter_unraised_versions),
        Lint("crossed-copies", iter_crossed_copies),
        Lint("unclaimed-call", iter_unclaimed_calls),
        Lint("shared-flag", iter_shared_flags),
        Lint("pending-status", iter_pending_statuses),
        Lint("delegated-status", iter_delegated_statuses),
        Lint("crossed-settings", iter_crossed_settings),
        Lint("reversed-amount", iter_reversed_amounts),
        Lint("drawn-number", iter_allocated_numbers),
        Lint("separated-draw", iter_separated_allocations),
        Lint("late-closure", iter_late_invalidations),
        Lint("late-reset", iter_late_resets),
        Lint("split-handlers", iter_split_handlers),
        Lint("late-release", iter_late_releases),
        Lint("unrecorded-work", iter_unrecorded_work),
        Lint("outdated-question", iter_unmonitored_writes),
        Lint("read-back-field", iter_read_back_fields),
        Lint("stale-projection", iter_stale_projections),
        Lint("remote-read", iter_stale_reads),
        Lint("second-copy", iter_second_copies),
        Lint("stale-decision", iter_stale_decisions),
    ),
    Analysis(
        _get_relations,
        Lint("call-cycle", iter_call_cycles),
        Lint("lock-cycle", iter_lock_cycles),
        Lint("unjoined-sender", iter_unjoined_senders),
        Lint("message-cycle", iter_message_cycles),
        Lint("returning-message", iter_returning_messages),
        Lint("early-request", iter_early_exclusions),
    ),
    Analysis(
        RowReactions,
        Lint("send-before-commit", iter_early_sends),
        Lint("lagging-read", iter_lagging_reads),
        Lint("early-query", iter_early_queries),
        Lint("early-job", iter_early_jobs),
        Lint("signal-before-write", iter_early_signals),
        Lint("late-signal", iter_late_signals),
    ),
    Analysis(
        _get_relations,
        Lint("remote-mark", iter_remote_marks),
        Lint("forwarded-sibling", iter_forwarded_siblings),
    ),
    Analysis(
        _get_relations,
        Lint("large-expression", iter_large_expressions),
        Lint("aliased-table", iter_aliased_tables),
        Lint("null-argument", iter_null_arguments),
        Lint("aborted-record", iter_aborted_records),
        Lint("affected-rows", iter_affected_rows),
        Lint("workflow-restart", iter_workflow_restarts),
        Lint("unwritten-row", iter_unwritten_rows),
        Lint("repeated-transition", iter_repeated_transitions),
        Lint("job-key", iter_job_keys),
        Lint("recurring-payment", iter_recurring_payments),
        Lint("guarded-input", iter_version_guards),
        Lint("guarded-amount", iter_guarded_amounts),
        Lint("blind-compensation", iter_blind_compensations),
        Lint("late-compensation", iter_late_compensations),
        Lint("expiring-tombstone", iter_expiring_tombstones),
        Lint("skipped-stage", iter_skipped_stages),
        Lint("blind-status", iter_blind_statuses),
        Lint("fault-answer", iter_fault_answers),
        Lint("ignored-decline", iter_ignored_declines),
        Lint("recorded-miss", iter_recorded_misses),
        Lint("reread-amount", iter_reread_amounts),
        Lint("repeated-job", iter_repeated_jobs),
        Lint("rejected-job", iter_rejected_jobs),
    ),
    Analysis(
        _get_relations,
        Lint("resend", iter_resends),
        Lint("dropped-retry", iter_dropped_retries),
    ),
    Analysis(
        _get_relations,
        Lint("crossed-decisions", iter_crossed_decisions),
    ),
    Analysis(
        _get_relations,
        Lint("early-call", iter_early_calls),
        Lint("late-copy", iter_late_copies),
        Lint("stored-key", iter_stored_keys),
    ),
    Analysis(
        _get_relations,
        Lint("double-route", iter_double_routes),
    ),
    Analysis(
        _get_relations,
        Lint("sibling-payment", iter_sibling_payments),
        Lint("repeated-credit", iter_repeated_credits),
        Lint("loop-send", iter_loop_sends),
        Lint("partial-identity", iter_partial_identities),
        Lint("separate-counters", iter_separate_counters),
        Lint("forwarded-null", iter_forwarded_nulls),
        Lint("shared-lookup", iter_shared_lookups),
        Lint("external-read", iter_external_reads),
    ),
    Analysis(
        _get_relations,
        Lint("fallback", iter_fallbacks),
        Lint("shared-amount", iter_shared_amounts),
        Lint("ignored-row", iter_ignored_rows),
        Lint("coarse-effect-key", iter_effect_keys),
        Lint("sent-setting", iter_sent_settings),
        Lint("late-input", iter_late_inputs),
        Lint("unordered-write", iter_unordered_writes),
        Lint("unordered-job", iter_unordered_jobs),
        Lint("overtaken-job", iter_overtaken_jobs),
    ),
)
