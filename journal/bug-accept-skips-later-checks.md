# An accepted finding skipped every later check

- **Found by** independent tests of the verdicts and of flows, by models.
- **Symptom.** One `accept` of a second email let an order that ships twice exit 0. An accepted lost email did that for over 100 of 1,021 faulty test models. A flow that accepted `unfinished-row` lost a `broken-invariant` that needs three roots.
- **Cause.** Nine checks that follow the search ran only for the verdict `proven`, and so did the early inputs that no search finds, the facts that give premises, and the premises on callees. A result whose findings were all accepted still counted as complete. As a blocker, a result with findings also dropped the cause `unconfirmed` of its remainder.
- **Fix.** If the operation has an `accept` and its check has findings, the whole check runs again on the slice with those findings closed (`checker/local.py`). What is not proven there is the `incomplete_cause`, which no `accept` covers. A flow searches its further roots with the accepted kinds closed.
- **Rejected.** Passing the closed findings to each of the nine checks would have missed the other three places. Treating the steps on an accepted target as `bookkeeping` would have exempted a charge with an accepted `key-collision` from the test of its decline.
- **Cost.** No effective verdict changed in the labelled models that have an `accept`. Such an operation with a finding gets a second check, which reuses the searches that are equal.
- **Tests.** `tests/bugs/test_accepted_findings.py`, and the rewrites `accept_repeated_email` and `accept_lost_email`.
