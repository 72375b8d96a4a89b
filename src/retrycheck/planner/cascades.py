"""Counterexamples across operations: a chain of repeats that ends in a duplicating receiver."""

from retrycheck.planner.fixpoint import Fixpoint
from retrycheck.planner.graph import PremiseGraph
from retrycheck.planner.segments import constrain_sender, get_sent_literals
from retrycheck.premises.checks import Check, Outcome, Outcomes
from retrycheck.premises.groups import RepeatEdge
from retrycheck.premises.premises import Premise
from retrycheck.schema.values import Scalar
from retrycheck.slices.results import create_unknown

# One outcome for each segment. `None` stands for one that is still missing.
Chain = tuple[Outcome | None, ...]

# Longer chains are reported as an unproven dependency.
_MAX_CHAIN_LENGTH = 64


class CascadeFinder:
    """Finds chains by depth-first search, and asks for the must searches that confirm them.

    A segment whose search is missing or was cut short stays in the chain, so that one candidate is
    searched at a time and the verdict can name the cause.
    """

    def __init__(self, graph: PremiseGraph, fixpoint: Fixpoint, outcomes: Outcomes) -> None:
        self._graph = graph
        self._summaries = fixpoint.summaries
        self._duplicating_premises = fixpoint.duplicating
        self._outcomes = outcomes
        self._receiver_chains: dict[tuple[object, ...], tuple[Chain, int]] = {}

    def find_chains(self, edges: tuple[RepeatEdge, ...]) -> dict[Check, tuple[Chain, ...]]:
        """Return, for each check of `edges`, the first chain of each premise that has one."""
        chains: dict[Check, dict[Premise, Chain]] = {}
        for edge in edges:
            is_found = edge.premise in chains.get(edge.check, ())
            if edge.premise in self._duplicating_premises and not is_found:
                rest = self._get_receiver_chain(edge)
                if chain := self._prepend_sender(edge, {}, rest):
                    chains.setdefault(edge.check, {})[edge.premise] = chain
        return {check: tuple(found.values()) for check, found in chains.items()}

    def _get_receiver_chain(self, edge: RepeatEdge) -> Chain:
        """Each use of a memoized chain counts its volatile look-ups again."""
        key, start_count = _get_receiver_key(edge), self._outcomes.volatile_count
        if key not in self._receiver_chains:
            chain = self._find_receiver_chain(edge, set(), 1)
            self._receiver_chains[key] = (chain, self._outcomes.volatile_count - start_count)
        chain, volatile_count = self._receiver_chains[key]
        self._outcomes.volatile_count = start_count + volatile_count
        return chain

    def _find_receiver_chain(
        self, edge: RepeatEdge, visited: set[tuple[object, ...]], length: int
    ) -> Chain:
        key = _get_receiver_key(edge)
        if key in visited or length == _MAX_CHAIN_LENGTH:
            return ()
        visited.add(key)
        literals = get_sent_literals(edge.send)
        for check in self._summaries[edge.premise].disproven_checks:
            if chain := self._get_segment(check.get_segment_check(literals, None)):
                return chain
        parts = self._graph.iter_parts(edge.premise)
        for next_edge in (next_edge for part in parts for next_edge in part.repeat_edges):
            if next_edge.premise in self._duplicating_premises:
                next_key = _get_receiver_key(next_edge)
                was_visited = next_key in visited
                rest = self._find_receiver_chain(next_edge, visited, length + 1)
                if chain := self._prepend_sender(next_edge, literals, rest):
                    return chain
                if rest and not was_visited:
                    # Another sender may reach the repeat that this one does not.
                    visited.discard(next_key)
        return ()

    def _prepend_sender(
        self, edge: RepeatEdge, constraints: dict[str, Scalar], rest: Chain
    ) -> Chain:
        """Return `rest` alone while its first segment, which constrains the sender, is open."""
        receiver = rest[0] if rest else None
        if receiver is None or receiver.result.verdict != "disproven":
            return rest
        try:
            all_constraints = constrain_sender(edge, constraints, receiver)
        except Exception as error:  # A defect must cost only the verdicts that need this chain.
            reason = f"A fault prevented a counterexample across operations: {error!r}."
            return (edge.check.create_outcome(create_unknown("fault", reason)),)
        if all_constraints is None:
            return ()
        first = self._get_segment(edge.check.get_segment_check(all_constraints, edge.step))
        return first and first + rest

    def _get_segment(self, check: Check) -> Chain:
        outcome = self._outcomes.get_outcome(check)
        if outcome is None or outcome.result.verdict == "disproven":
            return (outcome,)
        return () if outcome.result.is_cacheable else (outcome,)


def _get_receiver_key(edge: RepeatEdge) -> tuple[object, ...]:
    return (edge.premise, repr(get_sent_literals(edge.send)))
