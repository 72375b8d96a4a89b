"""The reference search against the verdicts of the corpus."""

import pytest

from retrycheck.checker.guards import check_bounds, find_unreached_step
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.search.engine import lower_search
from retrycheck.semantics.execution.runtime import resolve_facts
from retrycheck.semantics.traces.replay import replay_trace, shorten_trace
from retrycheck.slices.searches import ScenarioSearch
from tests.support.kernel_searches import search_all
from tests.support.models import CORPUS_PATHS, load_path, read_expected_verdicts
from tests.support.sample_scenarios import explore_search

EXPECTATIONS = [
    pytest.param(path, obligation_id, verdict, id=f"{path.stem}:{obligation_id}")
    for path in CORPUS_PATHS
    for obligation_id, verdict in read_expected_verdicts(path).items()
]


def explore_and_replay(slice_, semantics):
    """A sample can miss the values of a violation, so the kernel suggests one more scenario."""
    search = ScenarioSearch(slice_, semantics, use_reductions=True)
    suggestion = search_all(lower_search(search)).find_violation()
    result = explore_search(search, draw_count=4, hints=[suggestion.scenario] if suggestion else [])
    assert result.find_limit() is None
    if (trace := result.find_violation()) is not None:
        shortened = shorten_trace(slice_, semantics, trace)
        assert len(replay_trace(slice_, semantics, shortened).events) == len(trace.actions)
    return result


def has_other_obstacle(model, slice_, may):
    """Return whether a guard or another operation can make the verdict unknown."""
    return (
        sum(len(service.operations) for service in model.services.values()) > 1
        or check_bounds(slice_) is not None
        or all(record.summary.is_skipped for record in may.records)
        or find_unreached_step(slice_, may.collect_reached_steps()) is not None
    )


@pytest.mark.parametrize(("path", "obligation_id", "verdict"), EXPECTATIONS)
def test_reference_search_agrees_with_the_corpus(path, obligation_id, verdict):
    model = load_path(path).model
    slice_ = build_requirement_slice(model, obligation_id)
    may = explore_and_replay(slice_, "may")
    has_same_facts = resolve_facts(slice_, "may") == resolve_facts(slice_, "must")
    must = may if has_same_facts else explore_and_replay(slice_, "must")
    violations = (may.find_violation() is not None, must.find_violation() is not None)
    if verdict == "proven":
        assert violations == (False, False)
    elif verdict == "disproven":
        is_across_operations = slice_.goal.property == "idempotency" and must.collect_repeats()
        assert violations == (True, True) or (is_across_operations and not violations[1])
    else:
        assert not violations[1]
        assert violations[0] or has_other_obstacle(model, slice_, may)
