"""Sets of blockers as the bits of an integer.

Where a few faults block most obligations, thousands of premises lead to about a thousand blockers
each. The union of two such sets takes 50 ns as integers, and 20 µs as `frozenset`s.
"""

import functools
import operator
from collections.abc import Iterable, Iterator, Sequence

from retrycheck.premises.premises import Premise
from retrycheck.schema.values import Value
from retrycheck.slices.blockers import Blocker

_MIN_CAPACITY = 256


class BlockerMasks(Value, frozen=True):
    """For each blocked premise, bit `i` of its mask is set if it leads to `blockers[i]`."""

    masks: dict[Premise, int] = {}
    blockers: tuple[Blocker, ...] = ()

    def unite_masks(self, premises: Iterable[Premise]) -> int:
        return functools.reduce(operator.or_, map(self.masks.__getitem__, premises), 0)

    def iter_blockers(self, mask: int) -> Iterator[Blocker]:
        return map(self.blockers.__getitem__, list_bit_indexes(mask))


class BlockerNumbering:
    """Gives each blocker a bit, which it keeps for as long as a mask has it."""

    def __init__(self) -> None:
        self.blockers: list[Blocker] = []
        self._indexes: dict[Blocker, int] = {}
        self._free_indexes: list[int] = []
        self._capacity = _MIN_CAPACITY

    def copy(self) -> "BlockerNumbering":
        numbering = BlockerNumbering()
        numbering.blockers, numbering._indexes = self.blockers.copy(), self._indexes.copy()
        numbering._free_indexes, numbering._capacity = self._free_indexes.copy(), self._capacity
        return numbering

    def create_mask(self, blockers: Iterable[Blocker]) -> int:
        mask = 0
        for blocker in blockers:
            if (index := self._indexes.get(blocker)) is None:
                index = self._free_indexes.pop() if self._free_indexes else len(self.blockers)
                self.blockers[index : index + 1] = [blocker]
                self._indexes[blocker] = index
            mask |= 1 << index
        return mask

    def release_bits(self, masks: Iterable[int]) -> None:
        """Free the bits that none of `masks` has, if the blockers have doubled since last time."""
        if len(self._indexes) > self._capacity:
            used = set(list_bit_indexes(functools.reduce(operator.or_, masks, 0)))
            self._indexes = {self.blockers[index]: index for index in used}
            self._free_indexes = sorted(set(range(len(self.blockers))) - used, reverse=True)
            self._capacity = max(2 * len(used), _MIN_CAPACITY)


def list_bit_indexes(mask: int) -> Sequence[int]:
    digits, indexes = f"{mask:b}", []
    position, last = digits.rfind("1"), len(digits) - 1
    while position >= 0:
        indexes.append(last - position)
        position = digits.rfind("1", 0, position)
    return indexes
