"""The messages and requests of a composed slice in a pooled search (`reductions.pools`).

It counts no faults, and has no copies of an input and no record of its deliveries. The core holds
only the set of the inputs that were sent, and each of them can start at any time. So a saga has a
core for each stage of its data, however its retries, duplicates and late callees interleave.

- An input has one position in all cores, so the order of arrivals is no state. A later period of a
  polled row reopens the input of the first.
- The return of a callee is an event. Each attempt that waits for an equal request collects it, and
  can take any reply that it has collected. Before faults stop, a timeout stands for a failure.
- The return of any other input leaves a *token* in the pool, which has no moves.

After faults stop, one attempt runs at a time with its callees, and any input can still start. A
state counts as final if each poller is settled, and each input that cannot be dropped has a token.
The search gives up if an attempt of a root or of a subscriber then fails, or if a poller makes no
progress in two attempts. Otherwise no input of a real execution is stuck.

Argument: each attempt of a real execution belongs to an input that was sent, so it can start here.
Its callee returns after the send, so it collects that reply. In a real final state, each input that
was not dropped has returned, so its token is in the pool. The failure count of a poller restarts
only by progress, as it does in the real execution, so it is never lower.
"""

from retrycheck.search.kernel.accessors import get_operation, is_called, is_poller
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.stacks import push_word
from retrycheck.search.native.primitives import compiled


@compiled
def find_fixed_position(machine: Machine, entry: int) -> int:
    """`entry` is an `Arisen`. The memo holds the positions, so both are cleared together."""
    entries = machine.scenario.known_entries
    for position in range(entries.count):
        if entries.words[position] == entry:
            return position
    push_word(entries, entry)
    return entries.count - 1


@compiled
def needs_token(machine: Machine, input_index: int) -> bool:
    """A durable callee is resumed until it ends, as other callees do with their first attempt."""
    operation = get_operation(machine, input_index)
    is_awaited = operation.is_durable if is_called(machine, input_index) else not operation.can_drop
    return machine.model.has_recovery and is_awaited and not is_poller(machine, input_index)
