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
    return {
        (flag, new.subject)
        for old, new in iter_possible_pairs(old_steps, steps)
        for flag in {*old.flags} ^ {*new.flags}
        if (flag in old.flags) == (flag in DEMANDING_FLAGS)
    }


def collect_wider_abandonments(
    old_steps: Sequence[StepSignature], steps: Sequence[StepSignature]
) -> set[str]:
    """Return the subject of each step with `abandoned` that can run where no such step did."""
    old_conditions = [set(old.conditions) for old in old_steps if "abandoned" in old.flags]
    return {
        step.subject
        for step in steps
        if "abandoned" in step.flags and not any(c <= set(step.conditions) for c in old_conditions)
    }
