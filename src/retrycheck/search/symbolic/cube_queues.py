"""The cubes that one task has yet to cover, and the subtasks that take over those that remain."""

from collections import Counter, deque

from retrycheck.search.kernel.enums import Precision
from retrycheck.search.symbolic.images import ImageSet, list_sorting_literals
from retrycheck.search.symbolic.spaces import Cube, Leaf, ValueSpace, list_literals
from retrycheck.search.symbolic.work_lists import (
    LeafMode,
    PendingCube,
    SymmetryLevel,
    WorkList,
    decode_work_list,
    encode_work_list,
)

_MAX_GROUP_COUNT = 8
_MIN_GROUP_LENGTH = 64
# Subtasks share no image with each other. So with this many orders, a short queue stays whole.
_MIN_SHARED_ORDER_COUNT = 5
_MAX_SHARED_LENGTH = 2_048
_UNPOOLED_MODE = LeafMode(precision=Precision.ATOMIC, avoids_pools=True)


class CubeQueue:
    """Cubes that contradict the fewest atoms of the first witness come first.

    `new_cube_count` counts the cubes that splits have added, and `split_counts` the literals
    that decided those splits.
    """

    def __init__(
        self,
        space: ValueSpace,
        content: bytes,
        orders: list[tuple[int, ...]],
        precisions: list[Precision],
    ) -> None:
        self._precisions = precisions
        self._split_mode = LeafMode()
        work = decode_work_list(space, content)
        self._space = space
        self._pending = deque(work.cubes)
        self._shares_images = len(orders) >= _MIN_SHARED_ORDER_COUNT
        if not content and self._shares_images and Precision.POOLED in precisions:
            sorting = list_sorting_literals(space, orders)
            cubes = (space.create_cube((*list_literals(cube), *sorting)) for cube, _ in work.cubes)
            self._pending = deque(map(PendingCube, cubes))
        self._images = ImageSet(space, orders, work.covered_regions)
        self._large_cubes: list[PendingCube] = []
        self.starts_large = work.is_large
        self.new_cube_count = 0
        self.split_counts = Counter[int]()

    def __bool__(self) -> bool:
        return bool(self._pending)

    def take_leaf(self) -> tuple[Leaf, LeafMode] | None:
        """Remove the next cube. Return `None` if it is empty, or an image covers its witness."""
        cube, mode = self._pending.popleft()
        self._split_mode = _UNPOOLED_MODE if mode.avoids_pools else LeafMode()
        if (leaf := self._space.create_leaf(cube)) is None:
            return None
        if (image := self._images.find_image(leaf)) is None:
            precision = min(each for each in self._precisions if each >= mode.precision)
            return leaf, mode._replace(precision=precision)
        self.split_leaf(leaf, image)
        return None

    def split_leaf(self, leaf: Leaf, trail: list[int]) -> Cube:
        """Queue the parts of the leaf's cube that contradict `trail`, and return the other one."""
        split = self._space.split_cube(leaf.cube, trail)
        self._pending += (PendingCube(cube, self._split_mode) for cube in split.others)
        self.new_cube_count += len(split.others)
        self.split_counts.update(split.deciding_literals)
        return split.agreeing

    def restart_leaf(self, leaf: Leaf, trail: list[int], mode: LeafMode) -> None:
        """Queue a leaf again whose `trail` has an atom that a permutation does not preserve."""
        cube, symmetry = self.split_leaf(leaf, trail), mode.symmetry
        narrowed = self._space.create_leaf(cube)
        if narrowed is None or narrowed.substitution == leaf.substitution:
            assert symmetry != SymmetryLevel.NONE, "a leaf without permutations cannot restart"
            has_subgroups = symmetry == SymmetryLevel.FULL and len(self._space.layout.fields) > 2
            symmetry = SymmetryLevel.EQUAL_WITNESSES if has_subgroups else SymmetryLevel.NONE
        self._pending.appendleft(PendingCube(cube, mode._replace(symmetry=symmetry)))

    def refine_leaf(self, leaf: Leaf, mode: LeafMode) -> None:
        """Queue a leaf again with the next `Precision`."""
        refined = mode._replace(precision=Precision(mode.precision + 1))
        self._pending.appendleft(PendingCube(leaf.cube, refined))

    def delegate_leaf(self, leaf: Leaf, trail: list[int], mode: LeafMode) -> None:
        """Give the scenarios that agree with the unfinished `trail` a subtask of their own.

        That subtask gets no region, so the images of its cube never cover the cube itself.
        """
        cube = self.split_leaf(leaf, trail)
        self._large_cubes.append(PendingCube(cube, mode))
        self._images.add_region(list_literals(cube))

    def add_images(self, leaf: Leaf, trail: list[int]) -> None:
        """`leaf` is finished, which covers all that agrees with `trail`, even beyond its cube."""
        table, substitution = self._space.table, leaf.substitution
        equalities = [table.add_equality((pair,), True) for pair in substitution.items()]
        self._images.add_region(equalities + trail)

    def encode_subtasks(self) -> list[bytes]:
        cubes, regions = list(self._pending), self._images.regions
        group_count = max(1, min(_MAX_GROUP_COUNT, len(cubes) // _MIN_GROUP_LENGTH))
        if self._shares_images and regions and len(cubes) <= _MAX_SHARED_LENGTH:
            group_count = 1
        length = max(1, -(-len(cubes) // group_count))
        work_lists = [WorkList([cube], [], is_large=True) for cube in self._large_cubes]
        work_lists += (
            WorkList(cubes[start : start + length], regions)
            for start in range(0, len(cubes), length)
        )
        return [encode_work_list(self._space, work_list) for work_list in work_lists]
