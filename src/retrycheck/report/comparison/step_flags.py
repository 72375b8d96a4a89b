"""Pairs the steps of an operation with those of the base, to find flags that moved."""

from collections.abc import Callable, Iterator, Sequence
from itertools import product

from retrycheck.schema.summaries import StepSignature

# A step that loses one of these is checked less. Any other flag is trusted by the proofs.
DEMANDING_FLAGS = frozenset({"required", "lagging"})

_PAIRING_KEYS: tuple[Callable[[StepSignature], object], ...] = (
    lambda step: (step.digest, step.fields, step.context),
    lambda step: (step.digest, step.fields),
    # A status can be renamed.
    lambda step: step.context if step.subject == "return" else id(step),
)


def collect_weakened_flags(
    old_steps: Sequence[StepSignature], steps: Sequence[StepSignature]
) -> set[tuple[str, str]]:
    """Return the flag and subject of each step that may have gained trust or lost a demand."""
    return {
        (flag, new.subject)
        for old, new in _iter_possible_pairs(list(old_steps), list(steps))
        for flag in {*old.flags} ^ {*new.flags}
        if (flag in old.flags) == (flag in DEMANDING_FLAGS)
    }


def _iter_possible_pairs(
    old_steps: list[StepSignature], steps: list[StepSignature]
) -> Iterator[tuple[StepSignature, StepSignature]]:
    """Equal steps pair in their order. An edited step may be any other with its subject."""
    for get_key in _PAIRING_KEYS:
        for step in list(steps):
            for old in old_steps:
                if (old.subject, get_key(old)) == (step.subject, get_key(step)):
                    old_steps.remove(old)
                    steps.remove(step)
                    yield old, step
                    break
    yield from ((old, new) for old, new in product(old_steps, steps) if old.subject == new.subject)
