"""Replay and shorten traces."""

from retrycheck.schema.traces import Segment, Semantics, Trace
from retrycheck.semantics.properties.baseline import Baseline
from retrycheck.semantics.traces.descriptions import build_segment
from retrycheck.semantics.traces.hints import iter_alternative_hints
from retrycheck.semantics.traces.replayer import Replayer, ReplayError
from retrycheck.semantics.traces.shortening import shorten_actions
from retrycheck.slices.slices import Slice

__all__ = [
    "Baseline",
    "ReplayError",
    "explain_may_only",
    "is_counterexample",
    "replay_trace",
    "shorten_trace",
]


def replay_trace(
    slice_: Slice, semantics: Semantics, trace: Trace, baseline: Baseline | None = None
) -> Segment:
    """Return the description of `trace`, or raise `ReplayError` if it is no counterexample.

    To replay one scenario many times, pass one `Baseline(slice_, trace.scenario)` to all calls.
    Their slices may differ in facts and closed findings only.
    """
    replayer = Replayer(slice_, semantics, trace.scenario, baseline)
    transitions, violation = replayer.replay_actions(trace.actions)
    context = replayer.interpreter.select_machine(transitions[-1].state).context
    return build_segment(context, slice_.goal, trace, transitions, violation)


def is_counterexample(
    slice_: Slice, semantics: Semantics, trace: Trace, baseline: Baseline | None = None
) -> bool:
    """Tell whether `replay_trace` accepts `trace`, without the cost of its description."""
    try:
        Replayer(slice_, semantics, trace.scenario, baseline).replay_actions(trace.actions)
    except ReplayError:
        return False
    return True


def explain_may_only(slice_: Slice, trace: Trace) -> str | None:
    """Return what settles the may counterexample `trace`, if it needs more than absent facts.

    The sentences name each behavior on which real systems differ, and the edit that avoids it.
    """
    transitions, _ = Replayer(slice_, "may", trace.scenario, None).replay_actions(trace.actions)
    return " ".join(dict.fromkeys(iter_alternative_hints(transitions))) or None


def shorten_trace(
    slice_: Slice, semantics: Semantics, trace: Trace, baseline: Baseline | None = None
) -> Trace:
    """Return a trace with the same scenario and finding that is no longer than `trace`.

    The result is deterministic. Raises `ReplayError` if `trace` is no counterexample.
    """
    replayer = Replayer(slice_, semantics, trace.scenario, baseline)
    return Trace(trace.scenario, shorten_actions(replayer, trace.actions))
