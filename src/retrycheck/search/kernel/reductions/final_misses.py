"""An update that can never match again is taken before the step of any other actor.

A saga guards each move by the status that it leaves. So an attempt that its row has left behind
stands before an update that misses, and would stand there in every later state.

The miss is *final* if `where` tests one column, and no writes of the slice lead from its committed
value to one that passes (`lowering/final_misses.py`). It then takes no lock, changes no row, and
has the same result at any later time. So in a fused attempt without locks it is a left mover, as
are a crash and an error in its place. A state with such an attempt expands only that attempt. This
ends, since each expansion moves it forward. The monitors are those of `eager_calls.py`.
"""

from retrycheck.search.kernel.accessors import is_fused
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Point
from retrycheck.search.kernel.reductions.eager_calls import is_lock_free
from retrycheck.search.kernel.tables import is_listed
from retrycheck.search.kernel.terms import NULL, get_element
from retrycheck.search.native.primitives import compiled


@compiled
def record_miss(machine: Machine, point: Point) -> None:
    """The statement has not matched. A value that is no literal counts as one that can change."""
    transition = machine.transition
    is_first_step = transition.actions.count == 0
    if point.final_values == 0 or transition.row == NULL or not is_first_step:
        return
    value = get_element(machine.terms, transition.row, point.final_column)
    if is_lock_free(machine) and is_fused(machine):
        transition.is_urgent |= is_listed(machine.model, point.final_values, value)
