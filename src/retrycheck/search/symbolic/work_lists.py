"""The cubes that a task must cover, and their encoding as `SearchTask.cube`."""

from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

import msgspec
import zstandard

from retrycheck.schema.values import Value
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.symbolic.atoms import Atom, RowVariable
from retrycheck.search.symbolic.spaces import Cube, ValueSpace, list_literals


class SymmetryLevel(IntEnum):
    """Which inputs the kernel may permute. If a permutation fails, a leaf needs a lower level."""

    NONE = 0
    EQUAL_WITNESSES = 1  # Strings aside.
    FULL = 2


class LeafMode(NamedTuple):
    """If `avoids_pools`, no part of the cube gets a pooled search."""

    symmetry: SymmetryLevel = SymmetryLevel.FULL
    precision: Precision = Precision.POOLED
    avoids_pools: bool = False


class PendingCube(NamedTuple):
    cube: Cube
    mode: LeafMode = LeafMode()


class WorkList(NamedTuple):
    """The first cube has a large leaf if `is_large`.

    Other tasks cover each of `covered_regions`, which is a conjunction of literals.
    """

    cubes: list[PendingCube]
    covered_regions: list[list[int]]
    is_large: bool = False


class _EncodedWorkList(Value, frozen=True, array_like=True):
    """Here a literal is twice an index into `atoms`, plus 1 if the atom is true."""

    rows: list[RowVariable]
    atoms: list[Atom]
    cubes: list[tuple[list[int], LeafMode]]
    covered_regions: list[list[int]]
    is_large: bool


_DECODER = msgspec.msgpack.Decoder(_EncodedWorkList)


def encode_work_list(space: ValueSpace, work: WorkList) -> bytes:
    table, indexes = space.table, dict[int, int]()

    def encode_literals(literals: Iterable[int]) -> list[int]:
        return [
            2 * indexes.setdefault(literal >> 1, len(indexes)) + (literal & 1)
            for literal in literals
        ]

    cubes = [(encode_literals(list_literals(cube)), mode) for cube, mode in work.cubes]
    regions = list(map(encode_literals, work.covered_regions))
    rows = [
        table.rows[variable] for variable in table.list_row_variables(2 * atom for atom in indexes)
    ]
    atoms = [table.atoms[number] for number in indexes]
    encoded = _EncodedWorkList(rows, atoms, cubes, regions, work.is_large)
    return zstandard.compress(msgspec.msgpack.encode(encoded), level=1)


def decode_work_list(space: ValueSpace, content: bytes) -> WorkList:
    """An empty `content` stands for the whole list of inputs."""
    if not content:
        return WorkList(list(map(PendingCube, space.list_root_cubes())), [])
    encoded = _DECODER.decode(zstandard.decompress(content))
    for row in encoded.rows:
        space.table.add_row_variable(row)
    literals = [space.table.add_literal(atom, truth) for atom in encoded.atoms for truth in (0, 1)]
    cubes = [
        PendingCube(space.create_cube(literals[index] for index in indexes), mode)
        for indexes, mode in encoded.cubes
    ]
    regions = [[literals[index] for index in region] for region in encoded.covered_regions]
    return WorkList(cubes, regions, encoded.is_large)
