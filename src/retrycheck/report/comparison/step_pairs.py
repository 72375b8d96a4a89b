"""Pairs the steps of an operation with those of the base."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import product

from retrycheck.schema.steps import StepSignature

StepPair = tuple[StepSignature, StepSignature]
_GetKey = Callable[[StepSignature], object]

# The strongest evidence is first. With `True`, the steps that share a key pair in their order.
_PAIRING_KEYS: tuple[tuple[_GetKey, bool], ...] = (
    (lambda step: (step.values, step.options, step.context), True),
    (lambda step: (step.values, step.context), False),
    (lambda step: (step.values, step.options), True),
    (lambda step: step.values, False),
    # A status can be renamed.
    (lambda step: step.context if step.subject == "return" else id(step), True),
)


def iter_possible_pairs(
    old_steps: Iterable[StepSignature],
    steps: Iterable[StepSignature],
    *,
    can_change_target: bool = False,
) -> Iterator[StepPair]:
    """Yield each step with every step of the base that it may have been.

    `old_steps` has the new names. A step that no key pairs may be any other with its subject.
    With `can_change_target`, equal values also pair steps of different subjects.
    """
    unpaired = list(old_steps), list(steps)
    keys = [(_add_subject(get_key), is_ordered) for get_key, is_ordered in _PAIRING_KEYS]
    if can_change_target:
        keys.append((lambda step: step.values, False))
    for get_key, is_ordered in keys:
        groups = defaultdict[object, tuple[list[StepSignature], ...]](lambda: ([], []))
        for side, side_steps in enumerate(unpaired):
            for step in side_steps:
                groups[get_key(step)][side].append(step)
        pairs: list[StepPair] = []
        for old_group, group in groups.values():
            if is_ordered:
                pairs += zip(old_group, group, strict=False)
            elif len(old_group) == len(group):
                pairs += product(old_group, group)
        yield from pairs
        for side, side_steps in enumerate(unpaired):
            indexes = {pair[side].index for pair in pairs}
            side_steps[:] = [step for step in side_steps if step.index not in indexes]
    yield from ((old, new) for old, new in product(*unpaired) if old.subject == new.subject)


def _add_subject(get_key: _GetKey) -> _GetKey:
    return lambda step: (step.subject, get_key(step))
