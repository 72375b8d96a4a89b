"""Lost work: a total of settled inputs that the complete totals of the baseline do not explain."""

from collections.abc import Iterator
from functools import cached_property

from retrycheck.semantics.properties.findings import list_loss_keys
from retrycheck.semantics.properties.labels import Label
from retrycheck.slices.violations import ViolationCode
from retrycheck.solver.baselines import (
    Baseline,
    FreeBaseline,
    StrategyBaseline,
    build_return_witness,
)
from retrycheck.solver.properties.comparison import KnownStrategies, TotalComparison
from retrycheck.solver.properties.fallbacks import Fallbacks, has_any_label
from retrycheck.solver.queries import Queries, Witness
from retrycheck.solver.refinement import ConcreteBaseline
from retrycheck.solver.totals import (
    Total,
    build_total,
    compare_counts,
    compare_totals,
    evaluate_total,
    filter_total,
    group_labels,
    list_conditions,
    list_total_terms,
)
from retrycheck.symbolic.smt.assignments import Assignment
from retrycheck.symbolic.terms import FALSE, TRUE, Term


def iter_comparisons(
    known: KnownStrategies, premise: Term, kind: ViolationCode, condition: Term = TRUE
) -> Iterator[TotalComparison]:
    """Yield the comparisons that together find each loss of `kind` whose finding is open."""
    yield _LossComparison(known, premise, kind, condition)
    if _has_closed_work(known.queries, kind):
        yield _ClosedWorkComparison(known, premise, kind, condition)


def _has_closed_work(queries: Queries, kind: ViolationCode) -> bool:
    goal = queries.problem.slice.goal
    targets = {key.target for key in goal.closed_findings if key.kind == kind}
    keys = list_loss_keys(queries.problem.slice, kind)
    open_keys = (key for key in keys if key not in goal.closed_findings)
    return bool(targets - {goal.operation}) and any(k.target != goal.operation for k in open_keys)


class _LossComparison(TotalComparison):
    """Without a selector, the solver claims that the total contains no complete total.

    With one, it claims that no contained total has as much of that label as the total, or as
    `_larger` if that has less. `_larger` is a complete baseline execution of the solver's choice.
    If `_orphans` selects an input, `_larger` only has to have the label, and the solver also claims
    that each input of a complete total with that label has a follower that this input lacks.
    """

    def __init__(
        self, known: KnownStrategies, premise: Term, kind: ViolationCode, condition: Term = TRUE
    ) -> None:
        super().__init__(known, premise, kind, condition)
        work_labels = filter(self._needs_explanation, self.total)
        self._selectors = {label: self.terms.create_variable("Bool") for label in work_labels}
        self._larger: FreeBaseline | None = None
        self._followers = self.executions.problem.checks.followers
        self._orphans: dict[int, Term] = {}
        self._fallbacks = Fallbacks(self.executions, self.total)
        has_selector = self.terms.disjoin(*self._selectors.values())
        self.queries.solver.require(self.terms.imply(has_selector, self._fallbacks.adds_all))
        self.roots += (*self._selectors.values(), *self._fallbacks.list_terms())
        self.roots += list_total_terms(self.total)

    def _needs_explanation(self, label: Label) -> bool:
        return label.is_work

    def _select_needed_labels(self, complete_total: Total) -> Total:
        """Return the part of `complete_total` that the total must contain."""
        return self.select_open_labels(complete_total)

    def is_explained(self, baseline: StrategyBaseline) -> Term:
        terms = self.terms
        totals = [(self.total, TRUE)]
        if self._larger is not None:
            totals.append((self._larger.total, -terms.disjoin(*self._orphans.values())))
        has_enough = [
            terms.conjoin(
                selector,
                is_used,
                compare_counts(terms, total.get(label, {}), baseline.total.get(label, {})),
            )
            for total, is_used in totals
            for label, selector in self._selectors.items()
        ]
        is_contained = terms.conjoin(
            compare_totals(terms, self._select_needed_labels(baseline.total), self.total),
            terms.disjoin(-terms.disjoin(*self._selectors.values()), *has_enough),
        )
        examples = [
            terms.conjoin(
                is_orphan,
                self._selectors[label],
                self._has_example(baseline, label, self._input_labels[index]),
            )
            for index, is_orphan in self._orphans.items()
            for label in self._selectors
            if label in self._followers
        ]
        return terms.conjoin(baseline.is_complete, terms.disjoin(is_contained, *examples))

    @cached_property
    def _input_labels(self) -> dict[int, dict[Label, Term]]:
        """Whether each monitored input has each label, also one whose finding is closed."""
        scenario = self.executions.scenario
        return group_labels(scenario, build_total(scenario, self.executions.counted, {}))

    def _has_example(self, baseline: Baseline, label: Label, own: dict[Label, Term]) -> Term:
        """Return whether an input of `baseline` has `label`, and no follower that `own` lacks."""
        terms, followers = baseline.terms, self._followers[label]
        return terms.disjoin(
            *[
                terms.conjoin(
                    labels.get(label, FALSE),
                    *[
                        terms.imply(c, own.get(k, FALSE))
                        for k, c in labels.items()
                        if k in followers
                    ],
                )
                for labels in group_labels(baseline.scenario, baseline.total).values()
            ]
        )

    def refine(self, witness: Witness, baseline: ConcreteBaseline) -> bool:
        terms, encoding, assignment = baseline.terms, baseline.encoding, witness.assignment
        total, has_needed = evaluate_total(self.total, assignment), TRUE
        label = next((each for each, s in self._selectors.items() if assignment.is_true(s)), None)
        orphan = next((each for each, s in self._orphans.items() if assignment.is_true(s)), None)
        if label is not None:
            totals = [total]
            if self._larger is not None and orphan is None:
                totals.append(evaluate_total(self._larger.total, assignment))
            needed = min((list_conditions(each.get(label, {})) for each in totals), key=len)
            count = encoding.total.get(label, {})
            has_needed = compare_counts(terms, {None: dict(enumerate(needed))}, count)
        open_total = self._select_needed_labels(encoding.total)
        is_contained = terms.conjoin(encoding.is_complete, compare_totals(terms, open_total, total))
        work = filter_total(total, lambda each: each.is_work)
        has_all_work = compare_totals(terms, work, encoding.total)
        if strategy := baseline.find_strategy(
            terms.conjoin(is_contained, has_needed), [has_all_work]
        ):
            self.add_strategy(strategy)
            return True
        if label is not None and orphan is not None:
            own = {k: TRUE for k, c in self._input_labels[orphan].items() if assignment.is_true(c)}
            has_needed = has_any_label(encoding, [label])
            is_example = terms.conjoin(
                encoding.is_complete, self._has_example(encoding, label, own)
            )
            if strategy := baseline.find_strategy(is_example):
                self.add_strategy(strategy)
                return True
        is_satisfiable = baseline.solver.is_satisfiable
        is_lost = is_satisfiable(encoding.is_complete, has_needed) or (
            is_satisfiable(encoding.is_complete) and not is_satisfiable(is_contained)
        )
        if not is_lost:
            self._add_larger_total()
        elif baseline.is_skipped():
            self.queries.solver.require(build_return_witness(self.executions.scenario))
        else:
            return self._exclude_unknown_outcome(assignment, baseline)
        return True

    def _exclude_unknown_outcome(self, assignment: Assignment, baseline: ConcreteBaseline) -> bool:
        """Exclude a hidden outcome that no complete total has, although another one is in one."""
        fallbacks = self._fallbacks
        for position, (has_fault, choices) in enumerate(fallbacks.fallbacks):
            if assignment.is_true(fallbacks.adds_all) or not assignment.is_true(has_fault):
                continue
            chosen = [label for label, term in choices.items() if assignment.is_true(term)]
            if baseline.solver.is_satisfiable(has_any_label(baseline.encoding, chosen)):
                continue
            if strategy := baseline.find_strategy(has_any_label(baseline.encoding, list(choices))):
                example = StrategyBaseline(self.executions, strategy)
                self.queries.solver.require(fallbacks.require_known_choice(position, example))
                return True
        return False

    def _add_larger_total(self) -> None:
        """Require a complete total, with the work that the solver claims to be unexplained."""
        if self._larger is not None:
            raise AssertionError("the witness of a larger total is no baseline execution")
        self._larger = FreeBaseline(self.executions.scenario)
        self.queries.solver.require(self._larger.is_complete)
        self.roots += list_total_terms(self._larger.total)
        self._add_orphans(self._larger)
        for baseline in self.known.baselines:
            self.exclude_explained(baseline)

    def _add_orphans(self, larger: Baseline) -> None:
        terms = self.terms
        for index, labels in self._input_labels.items() if self._followers else ():
            self._orphans[index] = terms.create_variable("Bool")
            claims = [
                terms.conjoin(selector, labels.get(label, FALSE), has_any_label(larger, [label]))
                for label, selector in self._selectors.items()
                if label in self._followers
            ]
            is_one_claim = terms.conjoin(
                terms.disjoin(*claims), terms.limit_count(self._selectors.values(), 1)
            )
            self.queries.solver.require(terms.imply(self._orphans[index], is_one_claim))
            self.roots += (self._orphans[index], *labels.values())


class _ClosedWorkComparison(_LossComparison):
    """Work on a closed target needs a complete total whose open work is done."""

    def __init__(
        self, known: KnownStrategies, premise: Term, kind: ViolationCode, condition: Term
    ) -> None:
        super().__init__(known, premise, kind, condition)
        self._followers = {}

    def select_open_labels(self, total: Total) -> Total:
        return filter_total(total, lambda label: label.is_work)

    def _needs_explanation(self, label: Label) -> bool:
        return self.executions.problem.masks.is_label_closed(self._kind, label)

    def _select_needed_labels(self, complete_total: Total) -> Total:
        return filter_total(complete_total, lambda x: x.is_work and not self._needs_explanation(x))
