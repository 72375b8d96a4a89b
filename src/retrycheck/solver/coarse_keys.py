"""Finds an input that a key takes for the duplicate of another."""

from msgspec.structs import replace

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.lints.losses.coarse_keys import CoarseKey
from retrycheck.lints.losses.serial_slices import create_serial_slice
from retrycheck.model.steps import Call, Insert, Step, get_step_target
from retrycheck.semantics.bounds.input_lists import InputList
from retrycheck.slices.slices import Slice
from retrycheck.solver.activities import Activity
from retrycheck.solver.serial_runs import (
    Output,
    SerialRuns,
    describe_ensured_row,
    has_finished,
    list_outputs,
    list_reactions,
    list_work,
)
from retrycheck.symbolic.terms import FALSE, Term

_EARLIER, _OWN = 0, 1


def describe_coarse_key(slice_: Slice, key: CoarseKey) -> str | None:
    """Compare one attempt alone with one after another input, and with one after its own."""
    # One row gives a poller several inputs, which differ in the columns of its `identity`.
    request = replace(slice_.operation, poll=None)
    inputs = InputList((request.name, request.name), (0, 1))
    runs = SerialRuns(create_serial_slice(replace(slice_, operation=request)), inputs)
    single, duplicate = runs.add_run([_OWN, _OWN])
    earlier, second = runs.add_run([_EARLIER, _OWN])
    terms = runs.terms
    own_mark, mark, second_mark = (
        next(
            (output for output in list_outputs(activity) if output.step.index == key.step_index),
            None,
        )
        for activity in (single, earlier, second)
    )
    if own_mark is None or mark is None:
        return None
    premises = [own_mark.is_work, mark.is_work, terms.equate_keys(own_mark.key, mark.key)]
    premises += [-second_mark.is_work] if second_mark else []
    if isinstance(mark.step, Call):
        sends = (send.is_delivered for send in second.run.sends if send.step is mark.step)
        premises.append(terms.disjoin(*sends))
    done = {output.step.index: output.is_work for output in list_work(second)}
    is_idle = -terms.disjoin(*[output.is_executed for output in list_reactions(second, mark.step)])
    for work in list_work(single):
        advice = describe_ensured_row(work.step) if work.step is mark.step else ""
        advice += f" {key.create_edit(request.name).text}" * bool(key.fields)
        reason = (
            f"The key of {get_step_target(mark.step)} lacks {', '.join(key.omitted_fields)}, so a "
            f"second input passes for a duplicate, and its work on {get_step_target(work.step)} "
            "is lost. Add that to the key, or declare a field of the key as `unique`. A field "
            "that only identifies its message needs the type `{namespace: messages}`. If only some "
            "work is due once, store the identity of the winner in a row, and compare it after "
            f"reading that row back.{advice}"
        )
        is_skipped = terms.conjoin(work.is_work, -done.get(work.step.index, FALSE))
        if work.step.index in key.owed_indexes:
            runs.add_case(reason, is_skipped)
        elif work.step.index in key.idle_indexes and _can_suppress(single, mark.step, work):
            runs.add_case(reason, is_skipped, is_idle)
    finished = map(has_finished, (single, earlier, second))
    return runs.find_case(*premises, *finished, _have_equal_status(second, duplicate))


def _can_suppress(activity: Activity, mark: Step, work: Output) -> bool:
    """An insert that fails on a conflict ends the attempt, unless a test of its table skips it."""
    flow = get_data_flow(activity.run.operation)
    is_tested = get_step_target(mark) in map(get_step_target, flow.list_dependencies(mark))
    can_fail = isinstance(mark, Insert) and mark.on_conflict == "fail" and not is_tested
    return can_fail or any(each.step is work.step for each in list_reactions(activity, mark))


def _have_equal_status(first: Activity, second: Activity) -> Term:
    terms = first.run.terms
    return terms.disjoin(
        *[
            terms.conjoin(one.condition, other.condition)
            for one in first.run.returns
            for other in second.run.returns
            if one.step.status == other.step.status
        ]
    )
