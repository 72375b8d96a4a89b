# The check of a long `match` grew with the fourth power of its cases

- **Found by** a repetition of the independent stress test, by a model. Its `match` of 146 cases, which `200e1448` proves in 1 CPU-second, passed the deadline of 100 s.
- **Cause.** A `match` that chooses a job is also checked as one handler for each case, with all the others as its peers. Each handler kept a placeholder for every step of the others, and each pair of handlers
  walked all handlers again. The test of that case only compared the two releases, so nothing noticed.
- **Fix.** With over 8 handlers, a form is first checked with adjacent placeholders merged. Only a proof of that counts, so reasons and edits keep their step indexes. Pairs without a common table, and keys of one type, are skipped.
  The effective facts, the serial slice and the separated keys are memoized.
  With a base, the handlers of both models then overflowed the memo of footprints, and the command took 182 s. The forms now compute them once, and it takes 47 s on a busy machine.
- **Check.** With that threshold at 0, the 227 labelled models that have a `match` or `messages` gave their verdicts, but for three known false alarms.

| CPU-seconds, one run each on a busy machine | Before | After |
|---|---|---|
| 40 cases that each call a provider | 17 | not timed |
| 146 such cases | over 100 | 15 |
| 40 cases that add to one row behind an inbox | 110 | 15 |

- **Left.** Cases that change one row still need two comparisons by the solver for each pair, at about 5 ms each.
- **Test.** `tests/checker/test_long_matches.py`.
