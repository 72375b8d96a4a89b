"""The kernel finds each count and sum that the rows under a prefix can have, and no other."""

import pytest

from retrycheck.search.engine import lower_search
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.searches import ScenarioSearch
from tests.support.kernel_searches import search_all
from tests.support.tiny_models import build_slice

READS = """{read: loads, prefix: input.truck, sum: row.weight, as: all_loads},
    {read: loads, prefix: input.truck, where: row.is_open, sum: row.weight, as: open_loads}"""


def search_condition(condition, weight="{int: {min: 2}}", reads=READS):
    """Return the slice, which does duplicate work if `condition` can hold, and its result."""
    slice_ = build_slice(
        f"[{reads}, {{if: {condition}, then: [{{call: plain}}]}}]",
        fields="id: string, truck: string, limit: int",
        tables=f"loads: {{key: [truck, id], columns: {{weight: {weight}, is_open: bool}}}}",
    )
    return slice_, search_all(lower_search(ScenarioSearch(slice_, "must", use_reductions=True)))


@pytest.mark.parametrize(
    ("condition", "is_possible"),
    [
        ("all_loads.count == 1000", True),
        ("all_loads.count == 5 and all_loads.sum == 10", True),
        ("all_loads.count == 5 and all_loads.sum == 999", True),
        ("all_loads.count == 5 and all_loads.sum == 9", False),
        ("all_loads.count == 7 and open_loads.count == 3 and open_loads.sum == 50", True),
        ("open_loads.count > all_loads.count", False),
        ("open_loads.sum > all_loads.sum", False),
        ("exists(all_loads) and not exists(open_loads)", True),
        ("not exists(all_loads) and all_loads.sum != 0", False),
    ],
)
def test_condition_on_other_rows(condition, is_possible):
    slice_, result = search_condition(condition)
    assert result.find_limit() is None
    assert ((trace := result.find_violation()) is not None) == is_possible
    if is_possible:
        assert replay_trace(slice_, "must", trace).violation.code == "duplicate-work"


BOUNDED = {"weight": "{int: {min: 1, max: 9}}"}


def replace_filter(condition):
    return {"reads": READS.replace("row.is_open", condition)}


@pytest.mark.parametrize(
    ("options", "condition", "is_possible"),
    [
        (BOUNDED, "all_loads.sum == 100", True),
        (BOUNDED, "all_loads.count == 11 and all_loads.sum == 99", True),
        (BOUNDED, "all_loads.count == 11 and all_loads.sum == 100", False),
        ({"weight": "[2, 5]"}, "all_loads.count == 2 and all_loads.sum == 7", True),
        (replace_filter("row.weight > 3"), "open_loads.count == 4", True),
        (replace_filter("row.weight < 2"), "exists(open_loads)", False),
        (replace_filter("row.id != input.id"), "open_loads.sum == 100", True),
        (replace_filter("row.id == input.id"), "exists(open_loads)", True),
        (replace_filter("row.weight + 1 > input.limit"), "open_loads.count == 3", True),
        (replace_filter("row.weight > input.limit"), "open_loads.sum < 0", False),
        (
            {"reads": READS.replace("sum: row.weight", "sum: row.weight - input.limit")},
            "all_loads.sum < 0",
            True,
        ),
    ],
)
def test_other_forms_of_a_read(options, condition, is_possible):
    slice_, result = search_condition(condition, **options)
    if is_possible:
        assert replay_trace(slice_, "must", result.find_violation()).violation
    else:
        assert (result.find_violation(), result.find_limit()) == (None, None)


def test_counts_that_no_rows_have_are_a_limit():
    options = replace_filter("row.id != input.id")
    _, result = search_condition("open_loads.count > all_loads.count", **options)
    assert result.find_violation() is None
    assert "read by prefix" in result.find_limit()
