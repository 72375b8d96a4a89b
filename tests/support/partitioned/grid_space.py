"""A synthetic state space whose size, depth and single violation a test can choose.

A state is a point of a grid. A transition increments one coordinate, or resets the first one at
the cost of a budget. Every third point also has a *leaf*, which has no other predecessor, so a lost
transition changes the state count even though the grid has many paths.
"""

import functools
from typing import NamedTuple

import msgspec
import numpy as np

from retrycheck.cluster.interfaces import PartitionedTask
from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
from retrycheck.schema.goals import StepReference
from retrycheck.schema.traces import Action, Scenario, Trace
from retrycheck.schema.values import Value, compute_digest
from retrycheck.search.interfaces import Expansion
from retrycheck.search.visited import PackedStateSet
from retrycheck.slices.searches import ExplorationSummary, ScenarioSearch, SearchTask
from tests.support.models import load_corpus_model

COORDINATE_BITS = 8
COORDINATE_MASK = (1 << COORDINATE_BITS) - 1
LEAF_BIT = 1 << 62
BUDGET_MASK = 3
NARROW_CONTEXT, WIDE_CONTEXT = b"narrow", b"wide"
POINT, SPENT = 0, 1


class Grid(Value, frozen=True):
    """The leaf of `violating_point` violates, and the expansion of `limited_point` overflows.

    The expansion of `widening_point` needs the wide context, in which states are encoded
    differently if `has_new_layout`. A hash with `owner_mask` sends many states to few partitions.
    """

    sizes: tuple[int, ...]
    budget: int = 0
    has_subsumption: bool = False
    violating_point: tuple[int, ...] | None = None
    limited_point: tuple[int, ...] | None = None
    widening_point: tuple[int, ...] | None = None
    has_new_layout: bool = False
    owner_mask: int = 2**63 - 1
    has_masks: bool = False

    @property
    def last_point(self):
        return tuple(size - 1 for size in self.sizes)


def pack_point(point):
    if point is None:
        return 2**63
    return sum(value << (COORDINATE_BITS * axis) for axis, value in enumerate(point))


class GridSpace:
    word_count = 2
    subtask_cubes = ()

    def __init__(self, grid, context):
        self.grid = grid
        self._is_wide = context == WIDE_CONTEXT
        self.layout_id = context if grid.has_new_layout else b"same"
        self._layout_bits = 16 if self._is_wide and grid.has_new_layout else 0
        self._shifts = np.arange(len(grid.sizes), dtype=np.uint64) * np.uint64(COORDINATE_BITS)
        self._last_point = np.array(grid.last_point, np.uint64)
        self._violating_word = pack_point(grid.violating_point)

    def get_initial_states(self):
        return np.array([[0, self._layout_bits]], np.uint64)

    def expand_states(self, states, successors, parent_indexes):
        states = states[: len(successors) // (len(self.grid.sizes) + 2)]
        stop, interruption = self._find_interruption(states[:, POINT])
        states = states[:stop]
        rows, parents = self._list_successors(states)
        successors[: len(rows)], parent_indexes[: len(rows)] = rows, parents
        summary = msgspec.structs.replace(
            self.compute_summary(states), limit=interruption.pop("limit", None)
        )
        return Expansion(len(states), len(rows), summary, **interruption)

    def compute_summary(self, states):
        """Each first coordinate is a reached step, and only the middle point is a repeat."""
        points = states[:, POINT]
        middle = pack_point([size // 2 for size in self.grid.sizes])
        return ExplorationSummary(
            reached_steps=tuple(np.unique(points & COORDINATE_MASK).tolist()),
            repeats=(StepReference("grid.middle", 0),) if (points == middle).any() else (),
        )

    def compute_owner_hashes(self, states, hashes):
        hashes[:] = states[:, POINT] & self.grid.owner_mask

    def list_owner_masks(self):
        """A leaf stays with its point, and so do the moves along the first one or two axes."""
        omitted = (LEAF_BIT | 0xFFFF, LEAF_BIT | COORDINATE_MASK) if self.grid.has_masks else ()
        return [~np.array([bits, BUDGET_MASK], np.uint64) for bits in omitted]

    def create_state_set(self, memory_bytes):
        if self.grid.has_subsumption:
            return PackedStateSet(self.word_count, memory_bytes, (0, BUDGET_MASK), (0, 2))
        return PackedStateSet(self.word_count, memory_bytes)

    def build_trace(self, path):
        actions = tuple(Action("move", spent, None, point) for point, spent in path.tolist())
        return Trace(Scenario((), {}), actions)

    def verify_trace(self, trace):
        path = np.array(
            [[action.choice, action.input_index] for action in trace.actions], np.uint64
        )
        assert path[0, POINT] == 0, "the trace must start in the initial state"
        assert path[-1, POINT] == self._violating_word | LEAF_BIT, "the trace must violate"
        for index in range(len(path) - 1):
            successors, _ = self._list_successors(path[index : index + 1])
            assert path[index + 1].tolist() in successors.tolist(), f"step {index} is not enabled"

    def _find_interruption(self, points):
        widening_point = None if self._is_wide else self.grid.widening_point
        candidates = []
        for word, name, value in (
            (self._violating_word | LEAF_BIT, "violating_index", None),
            (pack_point(self.grid.limited_point), "limit", "a counter overflowed"),
            (pack_point(widening_point), "wider_context", WIDE_CONTEXT),
        ):
            for index in np.flatnonzero(points == word)[:1].tolist():
                candidates.append((index, {name: value or index}))
        return min(candidates, key=lambda item: item[0], default=(len(points), {}))

    def _list_successors(self, states):
        points, spent = states[:, POINT], states[:, SPENT]
        coordinates = (points[:, None] >> self._shifts) & COORDINATE_MASK
        axis_count = len(self._shifts)
        rows = np.repeat(states[:, None, :], axis_count + 2, axis=1)
        is_enabled = np.empty(rows.shape[:2], np.bool_)
        rows[:, :axis_count, POINT] += np.uint64(1) << self._shifts
        is_enabled[:, :axis_count] = coordinates < self._last_point
        rows[:, -2, POINT] -= coordinates[:, 0]
        rows[:, -2, SPENT] += 1
        is_enabled[:, -2] = (coordinates[:, 0] > 0) & (spent & BUDGET_MASK < self.grid.budget)
        rows[:, -1, POINT] |= LEAF_BIT
        is_enabled[:, -1] = (points % 3 == 0) | (points == self._violating_word)
        is_enabled &= (points & LEAF_BIT == 0)[:, None]
        return rows[is_enabled], np.nonzero(is_enabled)[0]


class GridSearch:
    """A `PartitionableEngine`."""

    def __init__(self, grid):
        self._grid = grid

    def prepare_context(self, task):
        return NARROW_CONTEXT

    def open_state_space(self, task, context):
        return GridSpace(self._grid, context)


@functools.cache
def _load_any_slice():
    model = load_corpus_model("dual_write_loses_shipment").model
    return build_requirement_slice(model, next(iter(iter_obligation_ids(model))))


def create_grid_task(grid):
    """Return a task whose search carries `grid` to `lower_grid_search`."""
    base = _load_any_slice()
    goal = msgspec.structs.replace(base.goal, target=msgspec.json.encode(grid).decode())
    scenario_search = ScenarioSearch(
        msgspec.structs.replace(base, goal=goal), "may", grid.has_subsumption
    )
    return PartitionedTask(compute_digest(grid), scenario_search, SearchTask(0))


def lower_grid_search(scenario_search):
    return GridSearch(msgspec.json.decode(scenario_search.slice.goal.target, type=Grid))


def open_final_space(grid):
    """Return the space in which a complete search ends."""
    return GridSpace(grid, NARROW_CONTEXT if grid.widening_point is None else WIDE_CONTEXT)


class Reference(NamedTuple):
    state_count: int
    digest: int
    summary: ExplorationSummary


@functools.cache
def search_grid(grid):
    """Search a grid without a violation or a limit breadth first, in one visited set."""
    space = open_final_space(grid)
    visited, start = space.create_state_set(2**33), 0
    states = space.get_initial_states()
    while len(states):
        visited.insert_states(states, np.empty(len(states), np.bool_))
        states, _ = space._list_successors(visited.get_states(start, len(visited)))
        start = len(visited)
    summary = space.compute_summary(visited.get_states(0, len(visited)))
    return Reference(*visited.compute_coverage(), summary)
