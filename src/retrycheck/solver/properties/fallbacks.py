"""The outcomes that the fault of a `read_only` or bookkeeping call hides from a total.

The total is a violation if it has lost work even with all hidden outcomes, or if it contains no
complete total with some choice of one outcome for each fault. A chosen outcome must be in some
complete total, unless none of its call is.
"""

from typing import NamedTuple

from retrycheck.semantics.properties.labels import Label
from retrycheck.solver.baselines import Baseline, FreeBaseline
from retrycheck.solver.executions import Executions
from retrycheck.solver.totals import Total, list_conditions
from retrycheck.symbolic.terms import FALSE, Term


class Fallback(NamedTuple):
    """One call of one input. Exactly one of `choices` holds."""

    has_fault: Term
    choices: dict[Label, Term]


def has_any_label(baseline: Baseline, labels: list[Label]) -> Term:
    """Return whether `baseline` is complete, and counts one of `labels`."""
    counts = (baseline.total.get(label, {}) for label in labels)
    has_label = baseline.terms.disjoin(
        *[condition for c in counts for condition in list_conditions(c)]
    )
    return baseline.terms.conjoin(baseline.is_complete, has_label)


class Fallbacks:
    """Adds the hidden outcomes to `total`: all if `adds_all` holds, and else the chosen ones."""

    def __init__(self, executions: Executions, total: Total) -> None:
        self._executions = executions
        terms, problem = executions.terms, executions.problem
        self.adds_all = terms.create_variable("Bool")
        self.fallbacks: list[Fallback] = []
        self._witness_flags: dict[int, Term] = {}
        for step_index, labels in problem.checks.fallback_outcomes.items():
            step = (problem.slice.operation.name, step_index)
            for index in problem.monitored:
                faults = (
                    c.get(step, {}).get(index, FALSE) for k, c in total.items() if k not in labels
                )
                if (has_fault := terms.disjoin(*faults)) == FALSE:
                    continue
                hidden = executions.hidden_outcomes[index, step_index]
                choices = {
                    label: terms.equate(hidden, terms.create_literal_term(str(label.outcome)))
                    for label in labels
                }
                self.fallbacks.append(Fallback(has_fault, choices))
                for label, is_chosen in choices.items():
                    entries = total.setdefault(label, {}).setdefault(step, {})
                    is_added = terms.conjoin(has_fault, terms.disjoin(self.adds_all, is_chosen))
                    entries[index] = terms.disjoin(entries.get(index, FALSE), is_added)

    def list_terms(self) -> list[Term]:
        choices = (term for fallback in self.fallbacks for term in fallback.choices.values())
        return [self.adds_all, *choices, *(fallback.has_fault for fallback in self.fallbacks)]

    def require_known_choice(self, position: int, example: Baseline) -> Term:
        """Return that the choice of `fallbacks[position]` is in a complete total if `example`,
        which is a baseline execution, has any outcome of that call.
        """
        terms, fallback = self._executions.terms, self.fallbacks[position]
        if position not in self._witness_flags:
            witness = FreeBaseline(self._executions.scenario)
            self._witness_flags[position] = terms.conjoin(
                *[terms.imply(c, has_any_label(witness, [k])) for k, c in fallback.choices.items()]
            )
        is_needed = has_any_label(example, list(fallback.choices))
        is_used = terms.conjoin(is_needed, fallback.has_fault, -self.adds_all)
        return terms.imply(is_used, self._witness_flags[position])
