# A review of the tests that had been narrowed

A model that had written none of them compared each replacement with the test before its narrowing.

| Narrowing | Finding | Change |
|---|---|---|
| 091a648, 2fb406a: no read by prefix and no continuing subscriber in the pipeline's models | Weaker. 12 of 384 cases were only counted, half of a batch could be, and one property was skipped. Of 1,000 seeds, 64 have the first feature and 7 the second | A case at a limit is compared at smaller bounds, so all 384 are. A further test selects seeds by feature |
| 86cfd18: no case with a poller is searched without reductions | 14 cases were still left out | Each is compared with the plain search on sampled scenarios at smaller bounds |
| 3bce8e7, and later 69e6661: the solver's scenarios have some tables empty | Weaker, and not replaced. Only the comparison with `ExecutionFormula` needs that | The drawn rows are compared with the solver's proof again |
| The database test excused five kinds of outcome | Those excuses are gone. But every serializable MySQL transaction with an append was compared as `read_committed` | That happens only if deferring the statements changes the order of appends. An expected failure shows that outcome |
| 9c0de66: the slow link went from 150,000 to 40,000 bytes a second | The faster link has its limit of twice the time again. Its exclusion is no longer asserted. That is accepted, as the link delays the search too little to count as slow | None. At 80,000, seed 0 now passes, and seed 2 is the expected failure |
| The churn test exceeded three times the undisturbed time on other seeds | Seeds 3 to 39 take at most 2.41 times on both grids, with no restart | None |

The original pipeline test also asserted that no random model reaches a limit of the product. That does not hold, and is a known issue.

Smaller bounds are applied to the searches alone. Declaring them in the model would make every verdict unknown or disproven. The first attempt raised a
`BaseException` at a limit, which left the run waiting for its check.

With two inputs, the interpreter's baseline for a trace of `sweeper_double_books` was unfinished after 40 s, so that case has one input. That baseline has no
limit. A model that was written to need such a trace took 6 s, so no hang of the product was shown.

To admit the remaining MySQL outcome, the language would need a level for MySQL's SERIALIZABLE, or `serializable` would have to lose its snapshot under may.
Neither was built. No wrong verdict is known to follow from it.

## The seven seeded faults that had survived

Four of the partitioned search are seeded and caught in `test_independent_faults.py`. The code of a fifth is gone, the sixth is argued to be harmless, and
[a twin of each](independent-saves.md#seeded-faults) is caught. The fault of the rules was seeded again, by removing `_is_connected_at_end` from `_hold_row`. The near miss that the journal had named
does not catch it, but `tests/rules/test_history.py` does.
