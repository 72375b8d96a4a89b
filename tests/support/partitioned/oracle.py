"""What the records and the committed checkpoints of a search of a grid must satisfy."""

import numpy as np
import zstandard

from retrycheck.checker.coverage import is_exhaustive, sum_coverage
from retrycheck.cluster.partitioned import segments
from retrycheck.slices.searches import SearchResult
from tests.support.partitioned.grid_space import GridSpace, open_final_space, search_grid


def verify_records(grid, records):
    """Compare the result of a partitioned search with the search in one process."""
    scenario_search = SearchResult(1, records)
    if grid.violating_point is not None:
        assert not is_exhaustive(scenario_search), "a violating grid was proven"
        (record,) = records
        assert record.summary.violation is not None, f"no violation: {record.summary.limit}"
        open_final_space(grid).verify_trace(record.summary.violation)
    elif grid.limited_point is not None:
        assert [record.summary.limit for record in records] == ["a counter overflowed"]
    else:
        assert is_exhaustive(scenario_search), f"the records are no proof: {records[0]}"
        coverage, expected = sum_coverage(scenario_search), search_grid(grid)
        assert coverage.state_count == expected.state_count, "states are missing or extra"
        assert int(coverage.digest, 16) == expected.digest
        assert records[0].summary == expected.summary


def list_chain(head, files):
    """Return the file names of a chain, oldest first. `files` maps each name to its content."""
    names = []
    while head:
        names.append(head.hex())
        head = segments._DECODER.decode(files[head.hex()]).header.previous
    return names[::-1]


def verify_checkpoint(grid, checkpoint, files):
    """Check that a search that resumes `checkpoint` can miss no state and no finding."""
    space = GridSpace(grid, zstandard.decompress(checkpoint.context.compressed_data))
    logs = [
        np.concatenate(
            [segments.decode_segment(files[name], space.word_count)[1] for name in chain]
        )
        for chain in (list_chain(partition.head, files) for partition in checkpoint.partitions)
    ]
    expanded = np.concatenate(
        [log[: item.expanded_count] for log, item in zip(logs, checkpoint.partitions, strict=True)]
    )
    successors = np.empty((16 * len(expanded) + 16, space.word_count), np.uint64)
    expansion = space.expand_states(expanded, successors, np.empty(len(successors), np.int32))
    assert expansion.expanded_count == len(expanded), "an interrupting state counts as expanded"
    assert set(expansion.summary.reached_steps) <= set(checkpoint.summary.reached_steps)
    assert set(expansion.summary.repeats) <= set(checkpoint.summary.repeats)

    visited, logged = space.create_state_set(2**30), np.concatenate(logs)
    visited.insert_states(logged, np.empty(len(logged), np.bool_))
    required = np.concatenate([space.get_initial_states(), successors[: expansion.successor_count]])
    missing_count = visited.insert_states(required, np.empty(len(required), np.bool_))
    assert missing_count == 0, f"the checkpoint lacks {missing_count} successors"
