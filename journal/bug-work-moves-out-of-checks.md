# Bug: work moved out of the checks, and the gate passed

Found by an independent test of the gate, by a model. Each exited 0.

| Edit | Cause | Fix | Test in tests/bugs/gate |
|---|---|---|---|
| A write moved to a new table without the `invariant` or `retention`, and a read stayed | Only a table that was dropped had a successor | The summary counts the reads and writes of each target, and a table that loses one is compared with each new one | `write_moves_to_new_table` |
| A debit moved to an existing `bookkeeping` table, and a charge to an operation with `idempotency: false` | Marks and opt-outs were compared without the steps that they cover | A further write or send under them is a weakening | `work_moves_under_existing_mark` |
| The implicit `return: ok` became a rejection, and a `required-step-skipped` went | Only written returns were counted | A further rejection is a weakening if a known loss goes with it | `implicit_return_becomes_rejected` |

Counting the implicit return does not help, as another branch still reaches the end. Under the other opt-outs, only work that another operation loses is
reported: many operations opt out of `race_freedom`, and each new step of theirs would need a review.

A test of the fix, by another model, merged the debit into an existing `bookkeeping` write, and moved the charge to another provider. A further column, or an edit under an
opt-out, now counts if checked work goes in the same edit (`work_merges_into_exempt_step`). It also found that an unrelated new table was compared with one that lost a write.
The two must now have keys of one length, or a column in common.
