"""Settle what the kernel leaves open in a counterexample, by replaying candidates.

The interpreter orders the inputs that arise in one step, and the lags of a prefix read, by concrete
values, which the kernel does not have. And some values of groups of other rows have no scenario.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import islice, permutations

from msgspec.structs import replace

from retrycheck.schema.traces import Action, Scenario, Trace
from retrycheck.schema.values import compute_digest
from retrycheck.semantics.execution.actions import LAG
from retrycheck.semantics.execution.evaluation import NotAnIntegerError
from retrycheck.semantics.execution.state import State
from retrycheck.semantics.properties.baseline import Baseline
from retrycheck.semantics.traces.replayer import Replayer, ReplayError
from retrycheck.slices.searches import ScenarioSearch

_MAX_SCENARIO_COUNT = 32
_MAX_RENUMBERING_COUNT = 40_320

# The searches that minimize facts end in one scenario, and its baseline reads no fact. Only an
# exhausted baseline is kept: it holds no states, and threads can share it.
_last_baseline: list[tuple[bytes, Baseline]] = []


def find_replaying_trace(
    search: ScenarioSearch,
    scenarios: Iterable[Scenario],
    actions: Sequence[Action],
    input_count: int,
) -> Trace | None:
    """Return the first candidate that replays. `input_count` is that of the last state."""
    for scenario in islice(scenarios, _MAX_SCENARIO_COUNT):
        with suppress(ReplayError, NotAnIntegerError):
            key = compute_digest((replace(search.slice, facts=()), scenario))
            known = dict(_last_baseline).get(key)
            replayer = Replayer(search.slice, search.semantics, scenario, known)
            state = replayer.interpreter.get_initial_state()
            for renumbered in _iter_renumberings(actions, range(len(scenario.inputs), input_count)):
                if chosen := _choose_lags(replayer, state, renumbered):
                    if (baseline := replayer.interpreter.baseline).is_exhausted:
                        _last_baseline[:] = [(key, baseline)]
                    return Trace(scenario, chosen)
    return None


def _iter_renumberings(actions: Sequence[Action], arisen: range) -> Iterator[list[Action]]:
    acting = {action.input_index for action in actions}
    used: list[int | None] = [index for index in arisen if index in acting]
    unused = (index for index in arisen if index not in acting)
    # The kernel's own numbers come first, and are right unless several rows change in one step.
    for images in islice(permutations((*used, *unused), len(used)), _MAX_RENUMBERING_COUNT):
        numbers = dict(zip(used, images, strict=True))
        yield [replace(a, input_index=numbers.get(a.input_index, a.input_index)) for a in actions]


def _choose_lags(replayer: Replayer, state: State, actions: list[Action]) -> tuple[Action, ...]:
    """Return `actions` with lags under which they end in a violation, or no actions."""
    action, *rest = actions
    candidates = [action]
    if action.kind == LAG:
        offers = replayer.get_offered_actions(state)
        candidates = [offer for offer in offers if replace(offer, index=action.index) == action]
    for candidate in candidates:
        if (transition := replayer.find_transition(state, candidate)) is None:
            continue
        if not rest and replayer.find_violation(transition):
            return (candidate,)
        if rest and (chosen := _choose_lags(replayer, transition.state, rest)):
            return (candidate, *chosen)
    return ()
