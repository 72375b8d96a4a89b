"""Selects the assumptions that a proof of a slice can rest on, whichever layer found it."""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.analysis.key_patterns import KeyAnalysis, has_call_result
from retrycheck.analysis.unchanged_rows import can_match_unchanged, uses_result
from retrycheck.lints.losses.coarse_keys import iter_shareable_keys
from retrycheck.model.constructs.topics import TRANSACTION_OUTBOX
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    Insert,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Step,
    Update,
    Write,
    get_step_target,
    iter_steps,
)
from retrycheck.premises.premises import get_sending_step
from retrycheck.relations.collisions import is_key_stored
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.verdicts import Assumption
from retrycheck.semantics.properties.checks import find_refusal_steps
from retrycheck.slices.assumptions import ASSUMPTIONS, AssumptionCode
from retrycheck.slices.merged_sends import can_merge_inputs
from retrycheck.slices.results import LocalResult
from retrycheck.slices.slices import Slice

_COMPARES_TOTALS = ("idempotency", "absorbs_duplicates", "recoverability")


def list_assumptions(slice_: Slice, proof: LocalResult) -> tuple[Assumption, ...]:
    codes = {*_iter_goal_codes(slice_, proof), *_iter_fact_codes(slice_, proof)}
    keys = KeyAnalysis((slice_.operation, *slice_.peers), slice_.tables)
    for step in iter_steps(slice_.operation.steps):
        codes.update(_iter_step_codes(slice_, step), _iter_client_codes(slice_, step))
        if isinstance(step, Insert) and has_call_result(
            keys.describe_key(slice_.operation, step.key)
        ):
            codes.add("new-result-rows")
    return tuple(ASSUMPTIONS[code] for code in sorted(codes))


def _iter_goal_codes(slice_: Slice, proof: LocalResult) -> Iterator[AssumptionCode]:
    goal, operation = slice_.goal, slice_.operation
    yield "isolated-attempts"
    if operation.kind != "poller":
        yield "outside-senders"
    if goal.property == "keeps_identity":
        yield "distinct-identities"
    if operation.input.lists:
        yield "bounded-lists"
    if any(type_.kind == "sequence" for type_ in operation.input.fields.values()):
        yield "increasing-sequence"
    if slice_.namespaced_fields or any(t.namespace for t in operation.input.fields.values()):
        yield "distinct-namespaces"
    if goal.property in _COMPARES_TOTALS and slice_.peers:
        yield "idempotent-peers"
    if goal.property == "recoverability" and can_merge_inputs(slice_):
        yield "merged-sends"
    if goal.property == "recoverability" and any(
        not step.calls_operation if isinstance(step, Call) else step.bookkeeping
        for step, _ in iter_shareable_keys(slice_, trusts_mappings=False)
    ):
        yield "merged-keys"
    if goal.property == "recoverability" and proof.method != "rule":
        kinds = set(map(type, iter_steps(operation.steps)))
        if Fail in kinds and not kinds.isdisjoint((Read, PrefixRead, Update, Delete)):
            yield "awaited-row"
        if find_refusal_steps(slice_):
            yield "stored-refusal"
    if any(isinstance(get_sending_step(slice_, repeat), Publish) for repeat in proof.repeats):
        yield "outside-subscribers"


def _iter_fact_codes(slice_: Slice, proof: LocalResult) -> Iterator[AssumptionCode]:
    for fact in proof.consumed_facts:
        section, name, attribute = fact.path
        if attribute == "handoff":
            yield "no-statement-in-flight"
        if (section, attribute) == ("topics", "ordering") and slice_.goal.order == "produced":
            sources = slice_.topic_sources[name]
            if not sources.outboxes and not sources.has_direct_publisher:
                yield "ordered-publishers"


def _iter_step_codes(slice_: Slice, step: Step) -> Iterator[AssumptionCode]:
    is_recoverability = slice_.goal.property == "recoverability"
    if isinstance(step, Read | PrefixRead):
        yield "lag-ends" if step.lagging else "primary-reads"
    if isinstance(step, Read | PrefixRead | Write) and slice_.tables[step.table].retention is None:
        yield "kept-history" if slice_.tables[step.table].role == "history" else "kept-rows"
    if isinstance(step, Lock) and step.lifetime == "session":
        yield "session-lock-connection"
    if isinstance(step, Publish) and step.outbox is not None and is_recoverability:
        yield "outbox-relay"
    if isinstance(step, Call) and step.calls_operation and is_recoverability:
        service = get_service_name(slice_.operation.name)
        if get_service_name(step.target) == service:
            yield "callee-starts"
    if isinstance(step, Call) and step.compensates:
        yield "late-call-undone"
    if isinstance(step, Call | Lookup) and (external := slice_.externals.get(step.target)):
        if step.binding and external.unique_results:
            yield "distinct-results"
        is_read = external.idempotency == "read_only" and step.binding
        if is_read and slice_.goal.property == "race_freedom":
            yield "independent-reads"
        if step.key and is_key_stored(external):
            if external.retention is None:
                yield "kept-keys"
            if is_recoverability or external.idempotency == "overwrite":
                yield "distinct-provider-keys"
        if external.failed_outcomes and is_recoverability:
            yield "failures-end"


def _iter_client_codes(slice_: Slice, step: Step) -> Iterator[AssumptionCode]:
    """Yield what the default of an outside system does not provide for `step`."""
    if isinstance(step, Publish) and (step.outbox or "").partition(".")[2] == TRANSACTION_OUTBOX:
        yield "committed-reads"
    is_work = isinstance(step, Insert) and not step.bookkeeping
    if is_work and slice_.tables[get_step_target(step)].role == "signal":
        yield "kept-signals"
    if isinstance(step, Insert | Update) and step.binding:
        flow, fields = get_data_flow(slice_.operation), slice_.operation.input.fields
        if can_match_unchanged(flow, step, fields) and uses_result(flow, step):
            yield "matched-rows"
