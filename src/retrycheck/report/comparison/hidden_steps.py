"""Finds the steps that an edit adds or exposes behind a finding that the base already has."""

from collections.abc import Iterator, Sequence

from retrycheck.report.comparison.renames import Renames
from retrycheck.schema.findings import FindingStep
from retrycheck.schema.report import ObligationReport


def iter_hidden_steps(
    base: ObligationReport, current: ObligationReport, renames: Renames
) -> Iterator[str]:
    """Yield a phrase for each step in which a second bug would not be a new finding."""
    old_findings = {renames.rename_finding(base.id, f.key): f for f in base.findings}
    findings = {renames.qualify_finding(current.id, f.key): f for f in current.findings}
    for key, finding in findings.items():
        old = old_findings.get(key)
        if old is not None and len(finding.steps) > 1 and base.check_digest != current.check_digest:
            for step in _list_uncovered_steps(old.steps, finding.steps):
                yield (
                    f"the step at {step.location.file}:{step.location.line} is new or less "
                    f"protected, and the known {finding.kind} on {finding.target} would hide a "
                    "second one that it causes"
                )


def _list_uncovered_steps(
    old_steps: Sequence[FindingStep], steps: Sequence[FindingStep]
) -> list[FindingStep]:
    """Return the `steps` that a maximum matching with `old_steps` leaves over.

    An old step covers one that has all of its protections. The cited step violates already, so it
    covers any step.
    """
    required = [frozenset(() if old.is_cited else old.protections) for old in old_steps]
    partners: dict[int, FindingStep] = {}

    def match_step(step: FindingStep, visited: set[int]) -> bool:
        candidates = [i for i, each in enumerate(required) if each.issubset(step.protections)]
        for index in sorted(candidates, key=partners.__contains__):
            if index not in visited:
                visited.add(index)
                if index not in partners or match_step(partners[index], visited):
                    partners[index] = step
                    return True
        return False

    # The unchanged steps go first, so that the edited ones are left over.
    known = {old.protections for old in old_steps}
    ordered_steps = sorted(steps, key=lambda step: step.protections not in known)
    return [step for step in ordered_steps if not match_step(step, set())]
