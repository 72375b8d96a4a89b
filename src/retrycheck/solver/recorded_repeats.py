"""Finds a result on which all attempts agree, although only a fault has caused it.

A retry, a resend or a handler finds an effect of its own input, and records a result that depends
on that. Every attempt replays it, so `result_replay` holds, but a caller never hears of the work.
"""

from collections.abc import Iterator
from itertools import combinations, product

from retrycheck.lints.losses.serial_slices import create_serial_slice
from retrycheck.semantics.bounds.input_lists import InputList
from retrycheck.slices.slices import Slice
from retrycheck.solver.activities import Activity
from retrycheck.solver.serial_runs import (
    SerialRuns,
    has_finished,
    has_work_on,
    list_outputs,
    list_work,
)
from retrycheck.symbolic.terms import TRUE, Term
from retrycheck.symbolic.values import NULL, NamedValues


def iter_recorded_repeats(slice_: Slice) -> Iterator[str | None]:
    """A retry may return another number of a `bookkeeping` counter, but not another status."""
    serial = create_serial_slice(slice_)
    counting = create_serial_slice(slice_, keeps_counters=True)
    for has_all_faults in (False, True):
        yield _compare_results(serial, has_all_faults, compares_values=True)
        if counting != serial:
            yield _compare_results(counting, has_all_faults, compares_values=False)


def _compare_results(slice_: Slice, has_all_faults: bool, compares_values: bool) -> str | None:
    """Compare one attempt with the retry of one that crashes, or of two with any faults.

    A handler of a fault may give up the work and record that, so those two must have done it.
    """
    runs = SerialRuns(slice_, InputList((slice_.operation.name,), (0,)))
    (single,) = runs.add_run([0])
    if has_all_faults:
        attempts = runs.add_run([0, 0, 0], faulty_count=2)
        cause, is_work_done = "faults, an attempt", _keeps_work(runs, single, attempts)
    else:
        attempts = runs.add_run([0, 0], crash_index=0)
        cause, is_work_done = "a crash, the retry", TRUE
    retry = attempts[-1]
    for first, second in product(single.run.returns, retry.run.returns):
        if first.step.status != second.step.status:
            result, differs = f"{second.step.status} in place of {first.step.status}", TRUE
        elif compares_values:
            result = f"{second.step.status} with other values"
            differs = -_equate_results(runs, first.values, second.values)
        else:
            continue
        reason = (
            f"After {cause} finds an effect of its own input, and records a result "
            f"that depends on that. Every attempt then returns {result}. Store the result, or the "
            "identity of the input, in the transaction of that effect, or return the same result "
            "for a repeat as for a first call."
        )
        runs.add_case(reason, first.condition, second.condition, differs)
    return runs.find_case(has_finished(single), has_finished(retry, can_reject=True), is_work_done)


def _keeps_work(runs: SerialRuns, single: Activity, attempts: list[Activity]) -> Term:
    """Return whether `attempts` work on each target of `single`, and undo only what that does."""
    terms = runs.terms
    done = [each._replace(is_executed=each.is_work) for each in list_work(*attempts)]
    own = list_outputs(single)
    undoing = (each for one in attempts for each in list_outputs(one) if each.step.compensates)
    return terms.conjoin(
        *[terms.imply(work.is_work, has_work_on(runs, work, done)) for work in list_work(single)],
        *[
            terms.imply(
                undo.is_work, terms.disjoin(*[o.is_work for o in own if o.step == undo.step])
            )
            for undo in undoing
        ],
    )


def _equate_results(runs: SerialRuns, first: NamedValues, second: NamedValues) -> Term:
    """Generated values count as equal across runs, but a caller can compare two of one result."""
    terms, pairs = runs.terms, [(value, second.get(name, NULL)) for name, value in first.items()]
    conditions = [runs.equate_values(*pair) for pair in pairs]
    for (left, retried_left), (right, retried_right) in combinations(pairs, 2):
        are_equal = terms.equate_values(left, right)
        stay_equal = terms.equate_values(retried_left, retried_right)
        conditions += terms.disjoin(-are_equal, stay_equal), terms.disjoin(are_equal, -stay_equal)
    return terms.conjoin(*conditions)
