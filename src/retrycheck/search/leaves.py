"""Runs the kernel on one leaf at a time, and reads what it found."""

import numpy as np

from retrycheck.schema.traces import Trace
from retrycheck.search.confirmation import find_replaying_trace
from retrycheck.search.decoding import decode_actions, decode_summary, encode_marks
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.kernel.exploration.explorer import Explorer, Progress
from retrycheck.search.kernel.exploration.leaves import Extent, LeafRun, run_leaf
from retrycheck.search.kernel.tables import MAX_INPUT_COUNT
from retrycheck.search.kernel.terms import TAG_BITS, TAG_MASK
from retrycheck.search.lowering.model import LoweredSearch
from retrycheck.search.native.loader import KernelAbortError, call_kernel
from retrycheck.search.native.primitives import Abort
from retrycheck.search.native.records import WORD_BITS, Vector
from retrycheck.search.symbolic.atoms import SYMBOL
from retrycheck.search.symbolic.counterexamples import iter_scenarios
from retrycheck.search.symbolic.spaces import Leaf, ValueSpace
from retrycheck.search.symbolic.work_lists import LeafMode, SymmetryLevel
from retrycheck.search.workspace import Workspace
from retrycheck.slices.searches import ExplorationSummary

# A unit of work is one interpreted path, or two expansions. See journal/limits-on-work.md.
_SUCCESSORS_PER_WORK_UNIT = 6
_LEAF_WORK_COUNT = 200


def list_operation_indexes(space: ValueSpace) -> list[int]:
    """Return the index into `Model.operations` of each input."""
    names = [operation.name for operation in space.layout.context.operations]
    return list(map(names.index, space.layout.domain.inputs.operations))


class LeafRunner:
    """It occupies `workspace`. `expansion_count` and `work_count` cover all its leaves."""

    def __init__(
        self, lowered: LoweredSearch, space: ValueSpace, workspace: Workspace, memory_bytes: int
    ) -> None:
        self._lowered, self._space, self.workspace = lowered, space, workspace
        self._memory_bytes = memory_bytes
        self.expansion_count = self.work_count = 0
        workspace.bind_search(lowered, memory_bytes)
        layout, self._valuation = space.layout, workspace.machine.valuation
        self._valuation.flags = Vector.from_values(layout.flags)
        self._valuation.table_columns = Vector.from_values(layout.table_columns)
        self._valuation.witnesses = Vector.allocate(len(layout.values))
        self._scenario = workspace.machine.scenario
        self._scenario.values = Vector.allocate(len(layout.values))
        self._scenario.operations = Vector.from_values(list_operation_indexes(space))
        step_marks = Vector.allocate(len(lowered.step_references))
        if (composition := lowered.scenario_search.slice.composition) is not None:
            roots = layout.domain.inputs.operations
            self._scenario.fault_limit = composition.find_fault_limit(roots) or 0
            known = {number for name in roots for number in composition.known_marks.get(name, ())}
            step_marks = Vector.from_values(encode_marks(lowered, known))
        self.run = LeafRun(explorer=workspace.explorer, step_marks=step_marks)
        self._symmetry = SymmetryLevel.FULL
        self._is_skipped = True

    def load_leaf(self, leaf: Leaf, mode: LeafMode, extent: Extent) -> None:
        run, valuation, symmetry = self.run, self._valuation, mode.symmetry
        # A partitioned search must cover its leaf, which a fused one does not.
        is_exact = extent == Extent.BASELINE and mode.precision == Precision.FUSED
        self._scenario.precision = Precision.EXACT if is_exact else mode.precision
        valuation.trail.count = 0
        self.work_count += _LEAF_WORK_COUNT
        if len(self._space.layout.fields) > MAX_INPUT_COUNT:
            raise KernelAbortError(Abort.STATE_TOO_WIDE)
        if len(leaf.row_words) > len(valuation.row_witnesses.words):
            raise KernelAbortError(Abort.DICTIONARY_FULL)
        self._scenario.values.words[:] = leaf.values
        valuation.witnesses.words[:] = leaf.witnesses
        valuation.row_witnesses.words.words[: len(leaf.row_words)] = leaf.row_words
        valuation.row_witnesses.count = len(leaf.row_words)
        if leaf.string_order or valuation.string_order.count:
            valuation.string_order.words.words[: len(leaf.string_order)] = leaf.string_order
            valuation.string_order.count = len(leaf.string_order)
        run.extent, run.is_started = extent, False
        if not symmetry == self._symmetry == SymmetryLevel.FULL:
            self._set_colors(leaf, symmetry)

    def run_quota(self, quota: int) -> Progress:
        """Continue the leaf for about `quota` expansions, or raise `KernelAbortError`."""
        explorer, memo = self.workspace.explorer, self.workspace.machine.memo
        explorer.quota, explorer.successor_count, memo.path_count = quota, 0, 0
        try:
            progress = Progress(call_kernel(run_leaf, self.run))
        finally:
            self.expansion_count += quota - explorer.quota
            self.work_count += memo.path_count + (quota - explorer.quota) // 2
            self.work_count += explorer.successor_count // _SUCCESSORS_PER_WORK_UNIT
        if progress == Progress.PAUSED:  # The dictionaries count against the memory.
            dictionary_bytes = self.workspace.measure_dictionary_bytes()
            explorer.table.memory_limit = self._memory_bytes - dictionary_bytes
        return progress

    def finish_leaf(self) -> tuple[int, int]:
        """Add the leaf to the summary, and return its state count and digest."""
        self.workspace.explorer.table.memory_limit = self._memory_bytes
        self._is_skipped &= self._scenario.is_skipped
        return self.run.state_count, self.run.digest

    def build_summary(self) -> ExplorationSummary:
        """Return the summary of all finished leaves."""
        return decode_summary(self._lowered, self.run.step_marks.words.tolist(), self._is_skipped)

    def read_trail(self) -> list[int]:
        trail = self._valuation.trail
        return self._space.decode_trail(trail.words.words[: trail.count].tolist())

    def find_violating_path(self) -> Vector:
        table = self.workspace.explorer.table
        states = table.log.words[: table.count * table.word_count].reshape(table.count, -1)
        return Vector.from_array(states[_list_path_indexes(self.workspace.explorer)])

    def build_trace(self, leaf: Leaf, path: Vector) -> Trace | None:
        """Return `None` if no rows are found that have the counts and sums of `leaf`."""
        actions, input_count = decode_actions(self._lowered, self.workspace, path)
        scenarios = list(iter_scenarios(self._space, leaf, self.read_trail()))
        has_groups = bool(self._space.layout.context.other_rows)
        if has_groups or input_count > self._scenario.root_count + 1:
            trace = find_replaying_trace(
                self._lowered.scenario_search, scenarios, actions, input_count
            )
            if trace or has_groups:
                return trace
        return Trace(scenarios[0], actions)

    def _set_colors(self, leaf: Leaf, symmetry: SymmetryLevel) -> None:
        """The kernel permutes only inputs of one color."""
        self._symmetry = symmetry
        colors: dict[object, int] = {}
        for index, fields in enumerate(self._space.layout.fields):
            witnesses = (leaf.witnesses[variable >> TAG_BITS] for variable in fields.values())
            color = {
                SymmetryLevel.NONE: index,
                SymmetryLevel.EQUAL_WITNESSES: tuple(
                    word for word in witnesses if word & TAG_MASK != SYMBOL
                ),
                SymmetryLevel.FULL: None,
            }[symmetry]
            self._valuation.colors[index] = colors.setdefault(color, index)


def _list_path_indexes(explorer: Explorer) -> list[int]:
    """Return the log indexes of the path from the initial state to `explorer.next_index`."""
    words = explorer.parent_bits.words[: explorer.parent_word_count].view(np.uint64)
    stop_indexes = np.bitwise_count(words).cumsum(dtype=np.int64)
    log_indexes = [explorer.next_index]
    while (log_index := log_indexes[-1]) != 0:
        word_index = int(stop_indexes.searchsorted(log_index, side="right"))
        word = int(words[word_index])
        for _ in range(int(stop_indexes[word_index]) - 1 - log_index):
            word ^= 1 << word.bit_length() - 1  # Clear the bit of a later entry.
        position = word_index * WORD_BITS + word.bit_length() - 1
        log_indexes.append(position - log_index - 1)
    return log_indexes[::-1]
