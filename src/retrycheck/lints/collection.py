"""Collects the hazards of one service."""

from collections.abc import Iterator

from retrycheck.lints.call_cycles import (
    iter_call_cycles,
    iter_lock_cycles,
    list_transitive_callees,
)
from retrycheck.lints.compensations import iter_blind_compensations
from retrycheck.lints.crossed_decisions import iter_crossed_decisions
from retrycheck.lints.double_routes import iter_double_routes
from retrycheck.lints.dropped_retries import iter_dropped_retries
from retrycheck.lints.early_calls import iter_early_calls
from retrycheck.lints.external_reads import iter_external_reads, iter_shared_lookups
from retrycheck.lints.fault_answers import FaultAnswers
from retrycheck.lints.forwarded_nulls import iter_forwarded_nulls
from retrycheck.lints.guarded_amounts import iter_guarded_amounts
from retrycheck.lints.large_expressions import iter_large_expressions
from retrycheck.lints.late_copies import iter_late_copies
from retrycheck.lints.loop_sends import iter_loop_sends
from retrycheck.lints.message_cycles import iter_early_callbacks, iter_message_cycles
from retrycheck.lints.overtaken_messages import check_early_inputs, iter_blind_statuses
from retrycheck.lints.questions.collection import iter_questions
from retrycheck.lints.recreated_counters import iter_recreated_counters
from retrycheck.lints.recurring_payments import iter_recurring_payments
from retrycheck.lints.rejected_jobs import iter_rejected_jobs
from retrycheck.lints.remote_marks import RemoteMarks
from retrycheck.lints.remote_reads import RemoteReads
from retrycheck.lints.repeated_credits import iter_repeated_credits
from retrycheck.lints.repeated_jobs import iter_repeated_jobs
from retrycheck.lints.repeated_transitions import iter_repeated_transitions
from retrycheck.lints.reread_amounts import iter_reread_amounts
from retrycheck.lints.resends import Resends
from retrycheck.lints.returning_messages import iter_returning_messages
from retrycheck.lints.shared_keys import iter_shared_keys
from retrycheck.lints.sibling_payments import SiblingPayments
from retrycheck.lints.skipped_stages import iter_skipped_stages
from retrycheck.lints.tombstones import iter_expiring_tombstones
from retrycheck.lints.uncommitted_rows import UncommittedRows
from retrycheck.lints.unjoined_senders import iter_unjoined_senders
from retrycheck.lints.unwritten_rows import iter_unwritten_rows
from retrycheck.lints.version_guards import iter_version_guards
from retrycheck.relations.early_requests import iter_early_exclusions
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.routes import RouteFinder
from retrycheck.relations.sequence_scopes import iter_sequence_scopes
from retrycheck.slices.values import Hazard


def iter_service_hazards(relations: Relations, profile: ServiceProfile) -> Iterator[Hazard]:
    """Yield the hazards that the index has found. `ANALYSES` find the others."""
    yield from iter_shared_keys(relations, profile)
    for topic, names in profile.subscribers.items():
        null_tests = relations.null_tests.get(topic, {})
        for name in names if null_tests else ():
            fields = profile.footprints[name].key_fields & null_tests.keys()
            for field in sorted(fields - profile.collect_nullable_fields(name)):
                reason = (
                    f"It uses {field} as a key, and {null_tests[field]} compares that with null. "
                    "Declare the field `{optional: ...}`, or remove that test."
                )
                yield Hazard(name, "excludes_null", field, reason)


def create_fault_hazard(name: str, error: Exception) -> Hazard:
    reason = f"A fault prevented the analysis of its steps: {error!r}. Please report it."
    return Hazard(name, "is_analyzed", name, reason)


def _create_finder(relations: Relations) -> RouteFinder:
    return RouteFinder(relations.profiles, relations.sending_services)


def _iter_races(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    if profile.footprints[name].callees:
        yield from iter_call_cycles(relations, name)
        yield from iter_lock_cycles(relations, name)
    yield from RemoteReads(relations).iter_hazards(name)
    yield from iter_unjoined_senders(relations, profile, name)


def _iter_early_inputs(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    footprint, finder = profile.footprints[name], _create_finder(relations)
    uncommitted_rows = UncommittedRows(finder)

    def has_lagging_read(operation: str) -> bool:
        steps = finder.get_profile(operation).footprints[operation].steps
        return any(getattr(step, "lagging", False) for step in steps)

    yield from iter_message_cycles(relations, name)
    yield from iter_early_callbacks(relations, name)
    yield from iter_returning_messages(relations, profile, name)
    yield from iter_early_exclusions(relations, name)
    yield from uncommitted_rows.iter_hazards(name)
    if any(map(has_lagging_read, list_transitive_callees(relations, name))):
        yield from uncommitted_rows.iter_lagging_reads(name)
    if footprint.callees and footprint.input_channel.is_topic:
        early_inputs = relations.facts.get(("operations", name, "early_inputs"))
        yield from uncommitted_rows.iter_early_queries(name, early_inputs)
    for hazard in uncommitted_rows.iter_early_jobs(name):
        yield check_early_inputs(relations, name, hazard)


def _iter_marks(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    yield from RemoteMarks(relations, _create_finder(relations)).iter_hazards(name)


def _iter_transitions(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    finder = _create_finder(relations)
    yield from iter_large_expressions(profile, name)
    yield from iter_unwritten_rows(profile, name)
    yield from iter_repeated_transitions(relations, profile, name)
    yield from iter_recurring_payments(relations, profile, name)
    yield from iter_version_guards(relations, profile, name)
    yield from iter_guarded_amounts(relations, profile, name)
    yield from iter_blind_compensations(relations, profile, name)
    yield from iter_expiring_tombstones(relations.facts, profile, name)
    yield from iter_skipped_stages(relations, profile, name)
    yield from iter_blind_statuses(relations, profile, name)
    yield from FaultAnswers(relations).iter_hazards(profile, name)
    yield from iter_reread_amounts(relations, profile, name)
    yield from iter_repeated_jobs(relations, finder, name)
    yield from iter_rejected_jobs(relations, finder, name)


def _iter_resends(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    yield from Resends(relations, profile).iter_hazards(name)
    yield from iter_dropped_retries(relations, profile, name)


def _iter_late_calls(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    yield from iter_early_calls(relations, profile, name)
    yield from iter_late_copies(relations, _create_finder(relations), name)


def _iter_payments(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    yield from SiblingPayments(relations).iter_hazards(profile, name)
    yield from iter_repeated_credits(relations, profile, name)
    yield from iter_loop_sends(relations, profile, name)
    yield from _iter_partial_identities(relations, profile, name)
    yield from iter_recreated_counters(profile, name)
    yield from iter_forwarded_nulls(relations, profile, name)
    yield from iter_shared_lookups(relations, name)
    if len(profile.footprints[name].externals) > 1:
        yield from iter_external_reads(relations, name)


def _iter_partial_identities(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """A `sequence` in an identity is unique only together with the rest of that identity."""
    identity = profile.service.operations[name].input.identity
    for field, others, is_key in iter_sequence_scopes(profile, name, relations.get_message):
        missing = [part for part in identity if part != field and part not in others]
        if is_key and field in identity and missing:
            reason = (
                f"It uses {field} in a key without {', '.join(missing)}, so two inputs can have "
                "that key. Put the whole identity into the key."
            )
            yield Hazard(name, "scopes_sequence", field, reason)


# Each is one query for each operation, so an edit repeats only those that have read it.
ANALYSES = (
    _iter_races,
    _iter_early_inputs,
    _iter_marks,
    _iter_transitions,
    _iter_resends,
    iter_crossed_decisions,
    _iter_late_calls,
    iter_double_routes,
    _iter_payments,
    iter_questions,
)
