"""Decides a slice of several services.

Earlier searches let some conditions have either value. They have all real executions and others, so
they can only prove. After a violation the next search decides, and the last is exact. It ends at
its first violation, unless `accept` covers that kind.
"""

from collections import defaultdict
from functools import partial
from itertools import takewhile

from msgspec.structs import replace

from retrycheck.checker.assumptions import list_assumptions
from retrycheck.checker.composed_guards import find_proof_obstacle, has_unreached_send
from retrycheck.checker.counted_amounts import check_counted_amounts
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.deeper_states import search_deeper_states
from retrycheck.checker.distant_thresholds import check_distant_thresholds
from retrycheck.checker.findings import FindingBuilder
from retrycheck.checker.flow_assumptions import check_flow_assumptions
from retrycheck.checker.further_lists import restrict_proof, search_further_lists
from retrycheck.checker.layers import COMPOSED_LIMITS, LayeredSearch, UnsupportedFeaturesError
from retrycheck.checker.missing_facts import MissingFactFinder
from retrycheck.checker.needed_lists import NeededLists, find_needed_lists
from retrycheck.checker.shared_results import cover_shared_results
from retrycheck.checker.verdicts import add_findings, create_proof, describe_early_end
from retrycheck.model.expressions import Binary, Constant, RowColumn
from retrycheck.model.facts import resolve_delivery
from retrycheck.model.steps import PrefixRead, iter_steps
from retrycheck.semantics.bounds.initial_rows import create_table_domains
from retrycheck.semantics.execution.runtime import resolve_facts
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.assumptions import ASSUMPTIONS
from retrycheck.slices.closed_kinds import close_kinds, has_open_kind
from retrycheck.slices.initial_rows import list_inserted_tables, remove_inserted_rows
from retrycheck.slices.results import Finding, LocalResult, create_unknown
from retrycheck.slices.root_lists import list_sources, replace_root_lists
from retrycheck.slices.searches import WORK_LIMIT, SearchResult, join_results
from retrycheck.slices.slices import (
    UNDONE_COUNTER,
    Slice,
    edit_composition,
    has_final_state,
)

_FIRST_FINDING_ONLY = create_unknown(
    "unconfirmed", "The search of several services ends at its first violation."
)
_ABSTRACT_VIOLATION = create_unknown(
    "unconfirmed",
    "It is violated if the conditions on data or on a shared quantity can have any values, and "
    "too many operations can influence those values for an exact search.",
)
_COMPENSATED_VIOLATION = create_unknown(
    "unconfirmed",
    "Two calls can do work, but perhaps only if a compensation undoes one of them. Declare a flow "
    "that `covers` the external, with a condition such as `row.charged - row.refunded <= 1`.",
)
_NO_FURTHER_FINDING = LocalResult("proven", "search", "It has no other condition.")


def check_composition(slice_: Slice, search: LayeredSearch) -> LocalResult:
    """Search on after a finding only while `accept` covers it."""
    assert slice_.composition is not None
    findings, accepted_kinds = list[Finding](), slice_.composition.accepted_kinds
    abstraction = slice_.composition.abstraction
    slice_ = edit_composition(slice_, abstraction=None)
    if abstraction is not None:
        result = check_composition(abstraction, search)
        if result.verdict == "proven" or (
            result.cause == "low_bounds" and _misses_send(abstraction, search)
        ):
            return result
    try:
        result = _search_composition(slice_, search)
        while result.findings and result.findings[0].key.kind in accepted_kinds:
            findings += result.findings
            kinds = {finding.key.kind for finding in findings}
            if not has_open_kind(slice_, kinds):
                return add_findings(_NO_FURTHER_FINDING, findings)
            result = _search_composition(close_kinds(slice_, kinds), search)
    except UnsupportedFeaturesError as error:
        reason = f"No search implements these features together: {error}. Model it without them."
        return create_unknown("unsupported_feature", reason)
    if findings and result.findings:
        return add_findings(_FIRST_FINDING_ONLY, [*findings, *result.findings])
    return add_findings(result, findings)


def _misses_send(abstraction: Slice, search: LayeredSearch) -> bool:
    """Tell whether it has no violation, and a send that nothing reaches. So has the exact slice."""
    assert abstraction.composition is not None
    if abstraction.composition.obstacle or abstraction.composition.has_free_failures:
        return False
    slice_ = _remove_table_invariants(edit_composition(abstraction, abstraction=None))
    may = _search_root_lists(slice_, search)
    return is_exhaustive(may) and has_unreached_send(*_reach_all_steps(slice_, may, search)[:2])


def _search_root_lists(slice_: Slice, search: LayeredSearch) -> SearchResult:
    """The single roots come first, since a longer list has fewer faults to confirm their marks."""
    assert slice_.composition is not None
    lists = slice_.composition.root_lists
    slice_ = edit_composition(slice_, reports_writes=True)
    single = list(takewhile(lambda item: len(list_sources(item)) == 1, lists))
    if len(single) in (0, len(lists)):
        return search.run_search(slice_, "may")
    first = search.run_search(edit_composition(slice_, root_lists=tuple(single)), "may")
    if not is_exhaustive(first):
        return first
    known = defaultdict[str, set[int]](set)
    for record in first.records:
        known[single[record.list_index].operations[0]].update(record.summary.reached_steps)
    rest = edit_composition(
        slice_,
        root_lists=lists[len(single) :],
        known_marks={name: tuple(sorted(marks)) for name, marks in known.items()},
    )
    return join_results((first, search.run_search(rest, "may")))


def _search_composition(slice_: Slice, search: LayeredSearch) -> LocalResult:
    """The longer lists are searched even without a proof, or deleting a fact could disprove."""
    assert slice_.composition is not None
    may = _search_root_lists(_remove_table_invariants(slice_), search)
    if not is_exhaustive(may):
        return _describe_violation(slice_, may, search)
    result, needed = _prove_composition(slice_, may, search)
    if result.findings or result.cause in ("fault", "limit"):
        return result
    lists = (*needed.optional, *slice_.composition.further_root_lists)
    is_required = result.verdict == "proven" and not slice_.composition.declares_inputs
    further = search_further_lists(_remove_table_invariants(slice_), lists, search, is_required)
    if further.violation is None:
        deeper = search_deeper_states(_remove_table_invariants(slice_), may, further, search)
        further = further.join_result(deeper)
    if further.violation is not None:
        violated_lists, may, trial = further.violation
        return _describe_violation(replace_root_lists(slice_, violated_lists), may, trial)
    if result.verdict != "proven":
        return result
    lists = (*slice_.composition.root_lists, *needed.required)
    distant = check_distant_thresholds(_remove_table_invariants(slice_), lists, search)
    if isinstance(distant, LocalResult):
        return distant
    return restrict_proof(slice_, result, further.join_result(distant))


def _describe_violation(slice_: Slice, may: SearchResult, search: LayeredSearch) -> LocalResult:
    """`may` has found a violation of `slice_` without table invariants, or has ended early."""
    assert slice_.composition is not None
    if slice_.composition.is_abstract:
        return _ABSTRACT_VIOLATION if may.find_violation() else _describe_early_end(slice_, may)
    widest = _remove_table_invariants(slice_)
    narrowest = remove_inserted_rows(_exclude_compensations(slice_))
    builder = FindingBuilder(MissingFactFinder(search))
    if (trace := may.find_violation()) and builder.is_violation(narrowest, trace):
        finding = builder.confirm_in_must(narrowest, trace)
        if finding is not None:
            return add_findings(_FIRST_FINDING_ONLY, [finding])
    must = search.run_search(narrowest, "must")
    if trace := must.find_violation():
        return add_findings(_FIRST_FINDING_ONLY, [builder.create_must_finding(narrowest, trace)])
    if may.find_violation() is None:
        return _describe_early_end(slice_, may)
    may = may if narrowest == widest else search.run_search(narrowest, "may")
    if trace := may.find_violation():
        finding = _explain_expiry(builder.create_may_finding(narrowest, trace))
        if not is_exhaustive(must):
            return add_findings(_describe_early_end(slice_, must), [finding])
        result = add_findings(_FIRST_FINDING_ONLY, [finding])
        return replace(result, cause="absent_facts") if finding.missing_facts else result
    if not is_exhaustive(may):
        return _describe_early_end(slice_, may)
    return _COMPENSATED_VIOLATION if _has_compensations(slice_) else _describe_initial_rows(slice_)


def _describe_early_end(slice_: Slice, result: SearchResult) -> LocalResult:
    """The advice for one operation does not apply, since no `bounds` lift this limit."""
    state_limits = COMPOSED_LIMITS.describe_state_limit(), WORK_LIMIT
    if result.find_fault() or result.find_limit() not in state_limits:
        return describe_early_end(result)
    operations = list_operations(slice_)
    statements = (step for item in operations for step in iter_steps(item.steps))
    if tables := sorted({step.table for step in statements if isinstance(step, PrefixRead)}):
        advice = (
            f"A read by `prefix` ties together all inputs that write {', '.join(tables)}. Keep its "
            "result in a column of one row, and update that row in the same transaction"
        )
    else:
        advice = (
            "They multiply if two roots share a row, a lock or a key. Give each flow only the "
            "counters that one condition relates, or give unrelated fields their own `namespace`"
        )
    is_work_limit = result.find_limit() == WORK_LIMIT
    extent = "too many" if is_work_limit else f"more than {COMPOSED_LIMITS.state_count:,}"
    reason = (
        f"The search ended early: one list of roots has {extent} states, in {len(operations)} "
        f"operations. {advice}."
    )
    return create_unknown("limit", reason)


def _has_compensations(slice_: Slice) -> bool:
    composition = slice_.composition
    assert composition is not None
    counters = slice_.tables[composition.table].columns
    return composition.external is not None and UNDONE_COUNTER in counters


def _exclude_compensations(slice_: Slice) -> Slice:
    """A second call is certainly a violation only in an execution that undoes no call."""
    if not _has_compensations(slice_):
        return slice_
    condition = Binary("==", RowColumn(UNDONE_COUNTER), Constant(0))
    return edit_composition(slice_, assumed_invariant=(condition,))


def _remove_table_invariants(slice_: Slice) -> Slice:
    """A proof must not rest on the `invariant` of a table, which only its writers can keep."""
    assert slice_.composition is not None
    tables = {
        name: table if name == slice_.composition.table else replace(table, invariant=())
        for name, table in slice_.tables.items()
    }
    return replace(slice_, tables=tables)


def _explain_expiry(finding: Finding) -> Finding:
    """No absent fact explains an expiry that the declared windows admit only together."""
    expiries = [event for event in finding.segment.events if event.kind == "forget"]
    if finding.missing_facts or not expiries:
        return finding
    reason = (
        f"This may happen: {finding.segment.violation.text}, as {expiries[0].text}. The "
        "`retry_window` and `start_delay` of each operation from the root on must add up to less "
        "than that."
    )
    return replace(finding, reason=reason)


def _prove_composition(
    slice_: Slice, may: SearchResult, search: LayeredSearch
) -> tuple[LocalResult, NeededLists]:
    widest, may, obstacle = _reach_all_steps(_remove_table_invariants(slice_), may, search)
    obstacle = obstacle or check_flow_assumptions(widest, search)
    if obstacle and obstacle.cause in ("fault", "limit"):
        return obstacle, NeededLists()
    needed = find_needed_lists(widest, may, search)
    if needed.obstacle and not obstacle:
        obstacle = create_unknown("low_bounds", needed.obstacle)
    if obstacle:
        return obstacle, NeededLists(optional=(*needed.required, *needed.optional))
    assert widest.composition is not None
    if needed.required:
        required = replace_root_lists(
            edit_composition(widest, reports_marks=False), needed.required
        )
        longer = search.run_search(required, "may")
        if not is_exhaustive(longer):
            slice_ = edit_composition(slice_, has_later_rows=widest.composition.has_later_rows)
            return _describe_violation(
                replace_root_lists(slice_, needed.required), longer, search
            ), NeededLists()
        may = join_results((may, longer))
    if obstacle := check_counted_amounts(widest, search):
        return obstacle, needed
    covered = replace_root_lists(widest, (*widest.composition.root_lists, *needed.required))
    check = partial(_check_shared_results, search=search)
    return cover_shared_results(covered, _create_proof(widest, may), check), needed


def _reach_all_steps(
    slice_: Slice, may: SearchResult, search: LayeredSearch
) -> tuple[Slice, SearchResult, LocalResult | None]:
    """The later values of stored counters, or more roots, may reach steps that `may` does not."""
    assert slice_.composition is not None
    if slice_.composition.obstacle is not None:
        cause, clause = slice_.composition.obstacle
        return slice_, may, create_unknown(cause, f"The search found no violation, but {clause}")
    obstacle = find_proof_obstacle(slice_, may)
    if obstacle is None or obstacle.cause != "low_bounds":
        return slice_, may, obstacle
    later = edit_composition(slice_, has_later_rows=True)
    if create_table_domains(later, "may") != create_table_domains(slice_, "may") and is_exhaustive(
        later_may := search.run_search(later, "may")
    ):
        return later, later_may, find_proof_obstacle(later, later_may)
    known = {item.operations for item in slice_.composition.root_lists}
    unknown = (
        item for item in slice_.composition.further_root_lists if item.operations not in known
    )
    if lists := tuple(replace(item, fault_limit=0) for item in unknown):
        trial = search.create_trial_search()
        if is_exhaustive(further := trial.run_search(replace_root_lists(slice_, lists), "may")):
            longer = replace_root_lists(slice_, (*slice_.composition.root_lists, *lists))
            may = join_results((may, further))
            return longer, may, find_proof_obstacle(longer, may)
    return slice_, may, obstacle


def _check_shared_results(variant: Slice, search: LayeredSearch) -> LocalResult:
    if is_exhaustive(may := search.run_search(variant, "may")):
        return create_proof(variant, may, is_by_solver=False)
    if (trace := may.find_violation()) is None:
        return _describe_early_end(variant, may)
    text = replay_trace(variant, "may", trace).violation.text
    return create_unknown("unconfirmed", f"Then this may happen: {text}.")


def _describe_initial_rows(slice_: Slice) -> LocalResult:
    if names := list_inserted_tables(slice_):
        reason = (
            "It is violated only from a row that exists before its insert has run. Declare "
            f"`initial: absent` for {', '.join(names)}."
        )
    else:
        reason = "It is violated only from a row that fails the `invariant` of its table."
    return create_unknown("unconfirmed", reason)


def _needs_retrying_caller(slice_: Slice) -> bool:
    """Tell whether the search omits the drop of a root request that no fact excludes."""
    composition, facts = slice_.composition, {fact.path: fact.value for fact in slice_.facts}
    assert composition is not None
    runtimes = resolve_facts(slice_, "may")
    return has_final_state(slice_) and any(
        resolve_delivery(facts, item.name, "may").drop
        and not runtimes[item.name].transitions.can_drop
        for item in list_operations(slice_)
        if item.kind == "request" and item.name in composition.root_operations
    )


def _create_proof(slice_: Slice, may: SearchResult) -> LocalResult:
    proof = create_proof(slice_, may, is_by_solver=False)
    assumptions = {ASSUMPTIONS["no-earlier-effect"], ASSUMPTIONS["outside-senders"]}
    composition = slice_.composition
    # The cut omits calls that only a key of another service could refuse for good.
    if (composition and slice_.tables[composition.table].final_state) or any(
        item.idempotency in ("by_key", "overwrite") for item in slice_.externals.values()
    ):
        assumptions.add(ASSUMPTIONS["distinct-provider-keys"])
    if composition and (composition.assumed_invariant or composition.assumed_final_state):
        assumptions.add(ASSUMPTIONS["flow-assume"])
    if _needs_retrying_caller(slice_):
        assumptions.add(ASSUMPTIONS["callers-retry"])
    operations = list_operations(slice_)
    for operation in operations:
        peers = tuple(other for other in operations if other is not operation)
        assumptions.update(
            list_assumptions(replace(slice_, operation=operation, peers=peers), proof)
        )
    return replace(proof, assumptions=tuple(sorted(assumptions)))
