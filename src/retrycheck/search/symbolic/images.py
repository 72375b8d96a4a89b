"""The regions that are covered because a permutation of the inputs maps a covered one to them.

That needs input symmetry to apply, and no fact or goal that orders those inputs. A cube whose
witness lies in an image is split by the image, without a search. If a permutation changes the truth
of an atom, the leaf starts again with fewer permutations.
"""

from collections.abc import Iterable
from itertools import permutations, product
from math import factorial, prod

from retrycheck.search.kernel.tables import NONE, Model, Monitor
from retrycheck.search.kernel.terms import TAG_BITS
from retrycheck.search.kernel.values import CAN_BE_INTEGER
from retrycheck.search.symbolic.atoms import NOT_POSITIVE, Atom, add_terms
from retrycheck.search.symbolic.spaces import Leaf, ValueSpace

_MAX_ORDER_COUNT = 120
_MAX_REGION_COUNT = 512
# This key of a node of the trie is no literal. It marks the end of a region.
_END = -1

_Trie = dict[int, "_Trie"]


def list_input_orders(
    space: ValueSpace, model: Model, operations: list[int]
) -> list[tuple[int, ...]]:
    """Return the permutations, identity aside, that map each execution to one with its findings.

    `operations` has the index into `model.operations` of each input.
    """
    if model.monitor == Monitor.ORDERING or space.layout.aliases:
        return []
    groups: dict[object, list[int]] = {}
    for input_index, operation_index in enumerate(operations):
        operation = model.operations[operation_index]
        can_wait = model.monitor == Monitor.RECOVERABILITY and operation.waiting != NONE
        is_fixed = operation.ordering != NONE or can_wait
        groups.setdefault((operation_index, is_fixed and input_index + 1), []).append(input_index)
    if prod(factorial(len(group)) for group in groups.values()) > _MAX_ORDER_COUNT:
        return []
    sources = [index for group in groups.values() for index in group]
    orders = []
    for images in product(*map(permutations, groups.values())):
        targets = dict(zip(sources, (index for group in images for index in group), strict=True))
        orders.append(tuple(targets[index] for index in range(len(operations))))
    return orders[1:]


def list_sorting_literals(space: ValueSpace, orders: list[tuple[int, ...]]) -> list[int]:
    """Return literals that some order makes true of each scenario, so that they lose no finding.

    They sort the inputs that `orders` exchange by one integer field. Without them, each order of
    four amounts has leaves of its own.
    """
    layout, literals = space.layout, []
    messages = layout.domain.messages
    if layout.domain.increasing_fields or any(
        messages[index] != messages[image] for order in orders for index, image in enumerate(order)
    ):
        return []
    for index, fields in enumerate(layout.fields):
        names = (n for n, v in fields.items() if layout.flags[v >> TAG_BITS] == CAN_BE_INTEGER)
        later = min((order[index] for order in orders if order[index] > index), default=None)
        name = next((name for name in names if messages[index][name].has_integers), None)
        if later is not None and name is not None:
            difference = add_terms(0, ((fields[name], 1), (layout.fields[later][name], -1)))
            literals.append(space.table.add_literal(Atom(NOT_POSITIVE, difference), True))
    return literals


class ImageSet:
    """`regions` are conjunctions of literals. The set holds their images under `orders`."""

    def __init__(
        self, space: ValueSpace, orders: list[tuple[int, ...]], regions: Iterable[list[int]]
    ) -> None:
        self._space, self._orders = space, orders
        self._root: _Trie = {}
        self.regions: list[list[int]] = []
        for region in regions:
            self.add_region(region)

    def add_region(self, region: list[int]) -> None:
        if not self._orders or len(self.regions) == _MAX_REGION_COUNT:
            return
        self.regions.append(region)
        for order in self._orders:
            node = self._root
            for literal in region:
                node = node.setdefault(self._space.permute_literal(literal, order), {})
            node[_END] = {}

    def find_image(self, leaf: Leaf) -> list[int] | None:
        """Return the literals of an image that contains the witness of `leaf`."""
        if not self._root:
            return None
        space, valuation = self._space, self._space.create_valuation(leaf)
        substitution = frozenset(leaf.substitution.items())
        satisfied: dict[int, int | None] = {}
        pending: list[tuple[_Trie, tuple[int, ...]]] = [(self._root, ())]
        while pending:
            node, path = pending.pop()
            if _END in node:
                return list(path)
            for literal, child in node.items():
                if literal not in satisfied:
                    renamed = space.rename_rows(literal, substitution)
                    satisfied[literal] = renamed if valuation.satisfies_literal(renamed) else None
                if (result := satisfied[literal]) is not None:
                    pending.append((child, (*path, result)))
        return None
