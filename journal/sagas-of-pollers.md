# The cost of a saga of pollers

In an independently written company, 22 sagas took 78% of the workers' CPU time. Each has a row with a status, a poller for each phase that calls
several participants, pollers that compensate, and a timer that cancels. The check of one poller covers all that continue it, so every phase and every participant
multiplied the states. The aim was 5 CPU-seconds for all obligations of one saga, and linear growth. The arguments are in [reductions](../docs/reductions.md#pollers).

All times are CPU-seconds for all obligations of one model, from single runs on a loaded machine.

## Where the product came from

The first guess was the repetition: each variant, the marked check and each list of inputs searches all pollers again. That is a small constant factor.
The exponent came from the leftovers of earlier phases, which stayed in the state while later phases ran:

- whether each call had been declined or had timed out before it succeeded,
- whether each timer had started,
- how far each overtaken attempt had come.

None of these matters to a later phase. Each is now either a budget, so that the state with less of it subsumes the others, or is finished at once.
A second factor was the number of lists: one for each poller as a peer, with two rows in any two statuses.

## Changes

The gains were measured in this order, in groups, and not by leaving each change out.

| Changes | Model | Before | After |
|---|---|---|---|
| Observations and first starts as budgets, private calls at once, shared lists, a lazy `where`, attempts that return at once in the kernel's baseline | five participants | 163 | 10.1 |
| The same baseline in the interpreter, which replays each finding; variants start from the facts that the first search consumed | five participants | 10.1 | 6.3 |
| | one check with a finding | 40 | 1.4 |
| Final misses, no redundant faults of calls, no `must` search after an exhaustive `may` search, no variant for a timer that only abandons | five participants | 6.3 | 4.4 |
| | seven participants | 20.8 | 9.1 |
| Positions for each row, generated keys that join no inputs, only the maximal totals in the interpreter's baseline | five participants with a fresh key in one call | 89 | 13 |
| | the same with a phase that does not advance | 34 | 7 |
| Dead values under `invariants`, and leases in the baseline | four steps that count on the row | over 8.7 | 2.1 |
| A requeued row reuses its input even while earlier attempts run | three steps that are claimed and requeued | over 57 | 1.7 |
| The searches that minimize the facts of callees share one baseline, and skip a replay that fewer facts have excluded | 105 checks of idempotency in the independent insurer | 105 | 58 |

"Over" means that checks ended at a deadline. Other styles, written to test the changes:

| Style | Before | After |
|---|---|---|
| A poller for each of 4 steps | over 65 | 1.3 |
| Three steps with an outbox | over 201 | 4.9 |
| Two steps that are claimed and requeued | over 48 | 2.4 |

The growth is now about quadratic, and not linear: the number of checks grows with the participants, and so does the size of each.
The aim holds up to five participants.

| Participants | 3 | 5 | 7 | 9 | 12 |
|---|---|---|---|---|---|
| Checks | 55 | 84 | 110 | 136 | 173 |
| CPU-seconds | 2.3 | 4.2 | 7.4 | 12.9 | 25.6 |

## Checks

- `tests/search/test_pollers.py` compares reduced and plain searches of random sagas. About 350 further seeds showed no difference.
  Of three seeded faults in the conditions, it finds one, lists shared between two entities. For the other two (every miss is final, every poller is always continued),
  no seed showed a difference within 150 s, so the random sagas cover those conditions weakly.
- The models of the tests that have pollers give the same verdicts as the previous release, over 3,000 obligations. Six proofs list fewer facts, since their searches became small enough to minimize.
- The plain search of a requeued row is too large for that comparison. So the reuse of inputs is compared with the search without relaxation, on rows that are stuck only after a certain number of periods.
- `tests/checker/test_saga_growth.py` counts the work at two lengths for several styles, and seeds faults in late steps.

## Rejected

| Option | Why |
|---|---|
| A rule with the pollers as premises | No sound argument was found: an overtaken attempt of one phase can act during any later one |
| Merging interchangeable participants | It helps only within a phase, and the product is over phases |
| One observed effect at a time | It repeats the search for each participant, and the budgets remove the same product in one search |
| One search for all variants | It changes verdicts |
| One baseline for the confirmation and the findings | 6 to 10% |

## What still stands in the way

- **Python.** The kernel is about 30% of the time. The rest is lowering, leaves and replays, twice with the marked check. So a faster search gains at most a factor of 1.4.
- **Two sagas that test one cell,** such as a stock, are searched together: 25 s for four steps.
- **A table for each step** whose initial row is inspected doubles the leaves: 14 s for six.
- **One sweeper for all phases** has a variant for each poller, and its race freedom pairs its attempts with those of each phase: 2 to 6 s for three steps, and over 20 s for six.
- **Eight phases that each claim and requeue** have a baseline of 36,000 states for each leaf, and the idempotency of the first takes over 6 s.
- **A counter of attempts on the row,** with a limit, multiplies the states by its values in each phase: over 21 s for three steps.
  Even a counter that nothing tests costs over 13 s instead of 2.4, since `dead_values.py` observes every column of a polled table. Under `invariants`, only those of the poll's conditions, keys and read fields should matter. Not built.
- **A workflow that waits for a signal after each of six steps** takes over 26 s. With one signal it takes 1.3 s.
- **A chain of subscribers in one service** is exponential in which messages are settled: 15 s for six. The redelivery could be a budget too, with a state "maybe settled", where no input is awaited or dropped. Not built.
- **Integer fields beside a continuation** give many leaves of about 16,000 states each. One check of recoverability in the generated company ends at a limit after 40 s.

Beside the cost: the `invariants` of a sweeper that requeues a row are unknown in a correct saga of several phases, as in the previous release. So are those of most pollers
in the independent insurer, whose timer cancels: 43 checks, which also take up to 7 s for the searches with setup inputs. The likely cause is that a peer moves
the row on, and the search gives the next poller no input after a peer's write. [That was the cause](bug-poller-as-peer-strands-row.md).
