"""Finds the flags that moved to another step of an operation."""

from collections.abc import Sequence

from retrycheck.report.comparison.step_pairs import iter_possible_pairs
from retrycheck.schema.steps import StepSignature

# A step that loses one of these is checked less. Any other flag is trusted by the proofs.
DEMANDING_FLAGS = frozenset({"required", "lagging"})


def collect_weakened_flags(
    old_steps: Sequence[StepSignature], steps: Sequence[StepSignature]
) -> set[tuple[str, str]]:
    """Return the flag and subject of each step that may have gained trust or lost a demand."""
    flags = {
        (flag, new.subject)
        for old, new in iter_possible_pairs(old_steps, steps)
        for flag in {*old.flags} ^ {*new.flags}
        if (flag in old.flags) == (flag in DEMANDING_FLAGS)
    }
    return flags | {
        (flag, new.subject)
        for old, new in iter_possible_pairs(old_steps, steps, can_change_target=True)
        for flag in {*new.flags} - {*old.flags} - DEMANDING_FLAGS
    }


def collect_widened_marks(
    old_steps: Sequence[StepSignature], steps: Sequence[StepSignature]
) -> set[tuple[str, str]]:
    """Return the flag and subject of each mark that lacks the `conditions` of all former ones."""
    return {
        (flag, step.subject)
        for step in steps
        for flag in {"abandoned", "compensates", "reconciles"}.intersection(step.flags)
        if not any(
            flag in old.flags
            and old.subject == step.subject
            and {*old.conditions} <= {*step.conditions}
            for old in old_steps
        )
    }
