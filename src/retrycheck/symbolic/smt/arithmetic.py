"""Conjunctions of linear comparisons of integers: by local repair, as differences, or with Z3."""

from collections import defaultdict
from typing import Any

from retrycheck.symbolic.errors import UndecidedError
from retrycheck.symbolic.smt.comparisons import Comparison
from retrycheck.symbolic.smt.differences import DifferenceSolver
from retrycheck.symbolic.smtlib import format_integer
from retrycheck.symbolic.terms import Term

# The truth value of each ground comparison.
Facts = dict[Comparison, bool]

_MAX_CONFLICT_COUNT = 5
# Without `ctrl_c`, Z3 leaves the signal handlers alone.
_Z3_PARAMETERS = {"relevancy": 0, "ctrl_c": False, "rlimit": 2_000_000}


class Arithmetic:
    """After `find_conflicts` finds none, `values` meets all facts. A missing value is 0."""

    def __init__(self) -> None:
        self.values: dict[Term, int] = {}
        self.query_count = 0
        self._solver: _LinearSolver | None = None

    def _holds(self, comparison: Comparison) -> bool:
        is_equality, total, summands = comparison
        for term, factor in summands:
            total += factor * self.values.get(term, 0)
        return total == 0 if is_equality else total <= 0

    def find_conflicts(self, facts: Facts) -> list[list[Comparison]]:
        """Return sets of facts that have no solution."""
        violated = [each for each, is_true in facts.items() if self._holds(each) != is_true]
        uses = _map_uses(facts) if violated else {}
        for comparison in violated:
            for term, _ in reversed(comparison[2]):
                if self._holds(comparison) != facts[comparison]:
                    self._repair_variable(term, uses[term])
        conflicts, visited = [], set[Term]()
        for comparison in violated:
            start = comparison[2][0][0]
            if start not in visited and self._holds(comparison) != facts[comparison]:
                conflicts += self._solve_component(_collect_component(start, uses, visited))
        return conflicts

    def _repair_variable(self, variable: Term, facts: Facts) -> None:
        """Give `variable` the value nearest to 0 with which all `facts` hold, if there is one."""
        lower_bounds, upper_bounds, excluded_values = [], [], set()
        for (is_equality, rest, summands), is_true in facts.items():
            factor = dict(summands)[variable]
            rest += sum([f * self.values.get(term, 0) for term, f in summands if term != variable])
            if is_equality and not is_true:
                excluded_values.update([-rest // factor] * (rest % factor == 0))
                continue
            sides = [(factor, rest)] if is_true else [(-factor, 1 - rest)]
            for slope, offset in sides + [(-factor, -rest)] * is_equality:
                if slope > 0:
                    upper_bounds.append(-offset // slope)
                else:
                    lower_bounds.append(-(offset // slope))
        start = min([max([0, *lower_bounds]), *upper_bounds])
        lower, upper = max(lower_bounds, default=None), min(upper_bounds, default=None)
        for value in (
            start + sign * step for step in range(len(excluded_values) + 1) for sign in (1, -1)
        ):
            is_inside = (lower is None or lower <= value) and (upper is None or value <= upper)
            if is_inside and value not in excluded_values:
                self.values[variable] = value
                return

    def _solve_component(self, facts: Facts) -> list[list[Comparison]]:
        """Drop one fact of each conflict, to find several for one model of the clauses."""
        conflicts: list[list[Comparison]] = []
        while len(conflicts) < _MAX_CONFLICT_COUNT and (core := self._find_core(facts)):
            conflicts.append(core)
            del facts[core[-1]]
        return conflicts

    def _find_core(self, facts: Facts) -> list[Comparison]:
        """Return some of `facts` that have no solution, or else give their variables values."""
        self.query_count += 1
        differences = DifferenceSolver(facts)
        if core := differences.find_core():
            return core
        self.values |= differences.get_values()
        uses = _map_uses(facts)
        for variable, own_facts in uses.items():
            self._repair_variable(variable, own_facts)
        if all(self._holds(comparison) == is_true for comparison, is_true in facts.items()):
            return []
        solver = self._solver = self._solver or _LinearSolver()
        if not (core := solver.find_core(facts)):
            self.values |= solver.get_values(set(uses))
        return core


def _map_uses(facts: Facts) -> dict[Term, Facts]:
    uses: defaultdict[Term, Facts] = defaultdict(dict)
    for comparison, is_true in facts.items():
        for term, _ in comparison[2]:
            uses[term][comparison] = is_true
    return uses


def _collect_component(start: Term, uses: dict[Term, Facts], visited: set[Term]) -> Facts:
    """Return the facts that are connected to `start`, and add their variables to `visited`."""
    pending, component = [start], Facts()
    visited.add(start)
    for variable in pending:
        component |= uses[variable]
        new = {term for comparison in uses[variable] for term, _ in comparison[2]} - visited
        visited |= new
        pending += sorted(new)
    return component


class _LinearSolver:
    """Z3, with a Boolean constant for each comparison. Its parser is faster than its Python API."""

    def __init__(self) -> None:
        import z3  # type: ignore[import-untyped]

        self._z3: Any = z3
        self._context = z3.Context()
        self._solver = z3.SimpleSolver(ctx=self._context)
        self._solver.set(**_Z3_PARAMETERS)
        self._variables: dict[Term, Any] = {}
        # The negative and the positive literal.
        self._literals: dict[Comparison, tuple[Any, Any]] = {}

    def _declare_comparison(self, comparison: Comparison) -> str:
        z3, commands = self._z3, []
        is_equality, constant, summands = comparison
        for term in (term for term, _ in summands if term not in self._variables):
            self._variables[term] = z3.Int(f"t{term}", self._context)
            commands.append(f"(declare-fun t{term} () Int)")
        name = f"c{len(self._literals)}"
        literal = z3.Bool(name, self._context)
        self._literals[comparison] = z3.Not(literal), literal
        total = " ".join(f"(* {format_integer(factor)} t{term})" for term, factor in summands)
        atom = f"({'=' if is_equality else '<='} (+ 0 {total}) {format_integer(-constant)})"
        return f"{''.join(commands)}(declare-fun {name} () Bool)(assert (= {name} {atom}))"

    def find_core(self, facts: Facts) -> list[Comparison]:
        """Return some of `facts` that have no solution, or none if all of them have one."""
        z3, solver = self._z3, self._solver
        if commands := [self._declare_comparison(e) for e in facts if e not in self._literals]:
            solver.from_string("".join(commands))
        literals = [
            self._literals[comparison][is_true].ast for comparison, is_true in facts.items()
        ]
        result = z3.Z3_solver_check_assumptions(
            self._context.ref(), solver.solver, len(literals), (z3.Ast * len(literals))(*literals)
        )
        if result == z3.Z3_L_UNDEF:
            reason = solver.reason_unknown()
            raise (MemoryError if "memory" in reason else UndecidedError)(f"Z3 gave up: {reason}")
        core = {each.ast.value for each in solver.unsat_core()} if result == z3.Z3_L_FALSE else ()
        return [
            each for each, literal in zip(facts, literals, strict=True) if literal.value in core
        ]

    def get_values(self, variables: set[Term]) -> dict[Term, int]:
        model = self._solver.model()
        return {
            variable: model.eval(self._variables[variable], True).as_long()
            for variable in variables
        }
