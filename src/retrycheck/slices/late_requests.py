"""Requests that a callee applies after their caller has timed out or crashed.

The layers apply late calls only at externals. So `ordering` and `serialization` are checked again
on a slice in which each callee is a `by_key` external without `late_calls: excluded`.
"""

from msgspec.structs import replace

from retrycheck.model.declarations import External
from retrycheck.model.steps import Call, Step, map_steps
from retrycheck.slices.callees import get_start_name
from retrycheck.slices.facts import is_replay_path
from retrycheck.slices.slices import Callee, Slice


def convert_callees_to_externals(slice_: Slice) -> Slice:
    def convert_step(step: Step) -> Step:
        if not isinstance(step, Call) or not step.calls_operation:
            return step
        key = tuple(step.values[name] for name in slice_.callees[step.target].input.identity)
        return replace(step, target=get_start_name(step.target), key=key, values={})

    operation, *peers = (
        replace(each, steps=map_steps(each.steps, convert_step))
        for each in (slice_.operation, *slice_.peers)
    )
    externals = {get_start_name(name): _create_external(c) for name, c in slice_.callees.items()}
    return replace(
        slice_,
        operation=operation,
        peers=tuple(peers),
        externals=dict(sorted((slice_.externals | externals).items())),
        callees={},
        facts=tuple(fact for fact in slice_.facts if not is_replay_path(fact.path)),
    )


def _create_external(callee: Callee) -> External:
    failed = tuple(status for status in callee.rejections if status not in callee.outcomes)
    return External("by_key", (*callee.outcomes, *failed), failed_outcomes=failed)
