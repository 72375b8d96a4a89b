"""Pairs the fields or columns that only the base has with those that only the edit has."""

import itertools
from collections.abc import Callable, Iterator, Mapping

from retrycheck.model.declarations import FieldType, Message
from retrycheck.model.lists import format_element_field, get_list_type, get_scalar_fields

# Beyond this many pairings the first is taken, and the search sees any use that differs.
_MAX_PAIRING_COUNT = 120

Types = Mapping[str, FieldType]
Pairing = dict[str, str]


def select_pairing(old: Types, new: Types, keeps_steps: Callable[[Pairing], bool]) -> Pairing:
    """Pair names of equal type, if possible so that `keeps_steps` holds."""
    removed = [(name, item) for name, item in old.items() if name not in new]
    added = {name: item for name, item in new.items() if name not in old}
    pairings = list(itertools.islice(_iter_pairings(removed, added), _MAX_PAIRING_COUNT))
    return next(filter(keeps_steps, pairings), pairings[0]) if pairings[1:] else pairings[0]


def pair_fields(old: Message, new: Message, keeps_steps: Callable[[Pairing], bool]) -> Pairing:
    """The result has the name of each renamed list, and the names of its fields."""
    lists = dict(_iter_list_pairs(old, new))
    scalars = get_scalar_fields(old), get_scalar_fields(new)
    return lists | select_pairing(*scalars, lambda names: keeps_steps(lists | names))


def _iter_pairings(removed: list[tuple[str, FieldType]], added: Types) -> Iterator[Pairing]:
    removed = [item for item in removed if item[1] in added.values()]
    if not removed:
        yield {}
        return
    (old_name, old_type), *rest = removed
    for name in (name for name, item in added.items() if item == old_type):
        others = {key: item for key, item in added.items() if key != name}
        yield from ({old_name: name, **pairing} for pairing in _iter_pairings(rest, others))


def _iter_list_pairs(old: Message, new: Message) -> Iterator[tuple[str, str]]:
    removed, added = ([n for n in a.lists if n not in b.lists] for a, b in ((old, new), (new, old)))
    kept = {name: name for name in old.lists if name in new.lists}
    for old_name, name in (kept | dict(zip(removed, added, strict=False))).items():
        old_members, members = (
            get_list_type(old, old_name).members,
            get_list_type(new, name).members,
        )
        names = select_pairing(old_members, members, lambda _: True)
        if old_name != name:
            yield from ((old_name, name), (f"{old_name}.length", f"{name}.length"))
        for position, member in itertools.product(
            range(len(old.lists[old_name].elements)), old_members
        ):
            field = format_element_field(name, position, names.get(member, member))
            if (old_field := format_element_field(old_name, position, member)) != field:
                yield old_field, field
