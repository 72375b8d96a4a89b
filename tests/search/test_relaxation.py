"""Each precision of a leaf decides what it can, and leaves the rest to the next."""

import pytest

from retrycheck.search.engine import lower_search
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.leaves import LeafRunner
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.searches import ScenarioSearch
from tests.support.kernel_searches import search_all
from tests.support.tiny_models import build_slice, find_violation_code


def search_slice(slice_, monkeypatch, semantics="may"):
    """Return the violation code, after its replay, and the highest precision of a leaf."""
    precisions, load_leaf = [], LeafRunner.load_leaf

    def record_precision(runner, *arguments):
        load_leaf(runner, *arguments)
        precisions.append(runner.workspace.machine.scenario.precision)

    monkeypatch.setattr(LeafRunner, "load_leaf", record_precision)
    trace = search_all(lower_search(ScenarioSearch(slice_, semantics, True))).find_violation()
    return trace and replay_trace(slice_, semantics, trace).violation.code, max(precisions)


@pytest.mark.parametrize(
    ("steps", "options", "expected_code", "expected_precision"),
    [
        ("[{call: keyed, key: input.id}]", {}, None, Precision.RELAXED),
        ("[{call: plain}]", {}, "duplicate-work", Precision.FUSED),
        # The attempts start in order, so one must wait between its start and its first step.
        (
            "[{update: counters, key: input.id, set: {n: row.n + 1}}]",
            {
                "requires": "ordering: {key: order}",
                "fields": "id: string, order: [one]",
                "runtime": "topics: {events: {ordering: total, publish_order: preserved}}",
                "facts": "delivery: at_most_once",
                "inputs": 2,
            },
            "out-of-order",
            Precision.EXACT,
        ),
    ],
    ids=["proof", "violation", "violation that no fused execution has"],
)
def test_leaf_ends_at_the_first_precision_that_decides_it(
    steps, options, expected_code, expected_precision, monkeypatch
):
    slice_ = build_slice(steps, is_request=False, **options)
    assert find_violation_code(slice_) == expected_code
    assert search_slice(slice_, monkeypatch) == (expected_code, expected_precision)
