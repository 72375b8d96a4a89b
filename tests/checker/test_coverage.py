import pytest
from msgspec.structs import replace

from retrycheck.checker.coverage import issue_result, sum_coverage
from retrycheck.schema.traces import Scenario, Trace
from retrycheck.slices.results import LocalResult
from retrycheck.slices.searches import CoverageRecord, ExplorationSummary, SearchResult

WHOLE = CoverageRecord(0, 10, 2**64 - 1, True, ExplorationSummary())
FIRST = CoverageRecord(
    1, 20, 5, True, ExplorationSummary(), partition_index=0, partition_count=2, epoch=3
)
SECOND = replace(FIRST, partition_index=1)
ROOT = replace(WHOLE, subtask_count=2)
LEFT, RIGHT = replace(WHOLE, path=(0,), subtask_count=1), replace(WHOLE, path=(1,))
INNER = replace(WHOLE, path=(0, 0), leaf_count=7)


def issue_claim(records, list_count=2):
    scenario_search = SearchResult(list_count, records)
    claim = LocalResult(
        "proven",
        "search",
        "",
        coverage=sum_coverage(scenario_search),
        scenario_search=scenario_search,
    )
    return issue_result(claim)


def test_complete_records_prove():
    result = issue_claim((WHOLE, FIRST, SECOND))
    assert result.verdict == "proven"
    assert (result.coverage.state_count, result.coverage.digest) == (50, "0000000000000009")


def test_records_that_close_a_tree_prove():
    result = issue_claim((ROOT, LEFT, RIGHT, INNER, FIRST, SECOND))
    assert (result.verdict, result.coverage.scenario_count) == ("proven", 11)


INCOMPLETE_RECORDS = {
    "missing_subtask": (ROOT, LEFT, INNER, FIRST, SECOND),
    "missing_inner_subtask": (ROOT, LEFT, RIGHT, FIRST, SECOND),
    "missing_parent": (LEFT, RIGHT, INNER, FIRST, SECOND),
    "unnamed_subtask": (WHOLE, RIGHT, FIRST, SECOND),
    "duplicate_subtask": (ROOT, LEFT, INNER, LEFT, INNER, FIRST, SECOND),
    "subtask_of_one_partition": (WHOLE, FIRST, replace(SECOND, subtask_count=1)),
    "huge_subtask_count": (replace(WHOLE, subtask_count=2**60), FIRST, SECOND),
    "fault": (WHOLE, FIRST, replace(SECOND, summary=ExplorationSummary(fault="memory"))),
    "no_record": (),
    "missing_first_list": (FIRST, SECOND),
    "missing_last_list": (WHOLE,),
    "missing_partition": (WHOLE, FIRST),
    "duplicate_partition": (WHOLE, FIRST, FIRST),
    "duplicate_list": (WHOLE, WHOLE),
    "other_list": (WHOLE, replace(WHOLE, list_index=5)),
    "mixed_epochs": (WHOLE, FIRST, replace(SECOND, epoch=4)),
    "unexplored_frontier": (WHOLE, FIRST, replace(SECOND, is_frontier_empty=False)),
    "limit": (WHOLE, FIRST, replace(SECOND, summary=ExplorationSummary(limit="overflow"))),
    "violation": (
        WHOLE,
        FIRST,
        replace(SECOND, summary=ExplorationSummary(Trace(Scenario((), {}), ()))),
    ),
}


@pytest.mark.parametrize("records", INCOMPLETE_RECORDS.values(), ids=INCOMPLETE_RECORDS)
def test_incomplete_records_give_an_uncached_unknown(records):
    result = issue_claim(records)
    assert (result.verdict, result.is_cacheable) == ("unknown", False)


def test_a_claim_without_lists_or_records_is_unknown():
    assert issue_claim((), list_count=0).verdict == "unknown"
    assert issue_result(LocalResult("proven", "search", "")).verdict == "unknown"
