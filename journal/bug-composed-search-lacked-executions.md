# The search of several services lacked executions that the semantics has

An independent test of declared intent, by a model, found these. Each was a wrong proof, but for the last three. The models are in
`tests/intent/flows/regressions`, and their labels are model-labelled.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A duplicate finds a lock busy and acknowledges, and the holder crashes | A redelivery beside a running attempt always added a copy that needed its own acknowledgement | A redelivery can also be of the same record. A copy that arrives while such a spare attempt runs gets its own input | `redelivered_record` |
| A slow attempt acknowledges after its redelivery has charged and crashed | The kernel ended each attempt with its last block | See below | `late_acknowledgement` |
| A poller with `not expired()` selected no row | `poll.where` was evaluated with `expired()` true | A row matches if either value admits it, until faults stop | `poller_before_deadline` |
| Two providers return one email | All results of applied calls differed | In a count's key, only values of one member of one external differ. A result can also equal an initial column | `equal_results`, `operation_count_of_shared_result` |
| Deleting `after_failure: block` gave a proof | An absent order was the weakest one in the test for waiting | It is the strictest | `absent_after_failure` |
| Deleting `delivery: at_most_once` gave a proof | A drop was free only if the input had no retry | A drop after a failed attempt is free | `absent_delivery` |
| A caller with `delivery: best_effort` never gave up | Each request was taken to be retried | A declared drop is honoured. Otherwise the proof lists `callers-retry` | `declared_caller_gives_up` |
| A correct flow was disproven: a `durable` callee crashed, and its caller went on | Each request of a callee had one attempt | A durable callee that has failed is resumed once, when faults have stopped. Resuming it earlier let one that waits for a signal run beside ever more requests, up to a limit | `resumed_callee`, `waiting_callee` |
| An index out of bounds in the kernel | The memo outlived a component, although an expiry reads the active inputs | It is cleared for each composed component. No other actor without consumers depends on them | `expiry_in_two_components` |
| `once_per: applied` had no answer | The internal counter had that name | Its name has a space | `name_applied` |

## The late acknowledgement

States are those of the saga of eight services in `tests/support/sagas.py`, which had 169,448.

| Option | Result |
|---|---|
| An attempt stops before its return while a fault is left | Such attempts fill all slots: 7 labelled sagas ended at a limit |
| The same, but only that attempt and its input act there, and the redelivery starts without its first block | Exact, with 1,593,470 states. The started attempt interleaves with the whole rest of the saga |
| A redelivery of a settled input can leave it settled, as if the acknowledgement were still on its way | **Chosen.** 180,520 states, with all other changes. It is offered only where a slow attempt would be possible too |

`test_late_acknowledgers_have_the_violations_of_slow_attempts` compares the chosen form with slow attempts in the plain search, and the
reductions are now also compared with two faults. One labelled repair, `unblock_then_pay_fix`, had this very fault, and got a serial consumer.

## Long modes

Seeds from 55,000,000 on 5c520793, which lacks the resumption of callees. A seed is empty if it had nothing to compare.

| Comparison | Passed | Empty | Timeouts | Failed |
|---|---|---|---|---|
| The kernel with the interpreter | 783 | 236 | 0 | 0 |
| Reductions, with two faults | 1,805 | 195 | 0 | 0 |
| Late acknowledgers with slow attempts | 1,900 | 100 | 0 | 0 |
| Counted copies with separate inputs | 1,890 | 98 | 0 | 0 |
| Each finding replays | 1,335 | 489 | 0 | 0 |
| The cut with the whole model | 1,306 | 116 | 1 | 1 |

In seed 55000857 a subscriber outside the cut fails for good, which keeps the whole model from a final state in must. The violation of the cut is real, and the test now compares it with may.

## What else cost states

- The strictest order for each subscriber makes the order of arrivals part of the state. It now applies only under a `final_state`, to
  subscribers that the cut finds able to fail without a fault.
- Drops of requests took one wide handler past its limit. They are searched only where a final state or an expiry can observe them.
- All 10 proven sagas of a generated company (seed 9127, scale 0.5) became disproven: they counted their start on a request whose caller was declared
  to give up. The generator now counts the insert.
