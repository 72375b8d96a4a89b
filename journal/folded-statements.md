# Another spelling of a statement hid faults

## Problem

An independent test, by a model, wrote further rewrites and new pairs. The result was that 75 distinct faulty test models exited 0 after one rewrite, although the rewrites of [unrelated steps](unrelated-steps.md) proved none. Most had one cause: the lints know a conditional write and an increment only as `where` and `row`, and take any `where` for a guard. Code from an ORM reads the row, tests it and stores it. A soft-delete flag or a test for a changed value puts a `where` on every update.

## Options

| Option | Result |
|---|---|
| Teach each lint the other spellings | Not built. At least ten lints were affected, and the next spelling would need them all again |
| Fold the statements in the normal form | Not built. Slices share that form, and a read with an `if` is not the same execution as a `where` |
| Run the lints again on a folded model, for every sender too | 104 s of CPU to plan the company of seed 4217, in place of 56 s |
| The same, for the changed services and the callers of their requests | Chosen. That pass takes 32 s of CPU alone, for 186 of 420 services |

The times are single runs on a loaded machine. `planner/folded_statements.py` writes the model. It can only add hazards. Of the 120 proven rewrites of that test with these spellings, 116 are no longer proven, and one more is a real repair by its lock.

## Faults from the new pairs

| Design | Cause | Fix |
|---|---|---|
| A caller tests one of two rejections, and goes on after the other | `ignored-decline` followed only outcomes of externals | A `rejected` status is a failure too |
| A request tests for the amount, and its job only for a positive budget | Any test of the cell counted as repeating the first | It must use the amount |
| A webhook credits a donation again, less a fee | `row.x + a - 1` was no increment by `a` | The folded form groups the amount |
| A late payment misses a hold that has expired, behind a test that the row exists | Any test of the table handled the expiry | It must test a column |
| A webhook fails if its receipt is throttled | That `fail` made the later write a record of the call | The result must select the write, or be in it |
| Two inserts of one row each follow a read | The first insert was not certain | The row is taken to be absent at first |
| A skipped stage loses a job in place of a message | `skipped-stage` looked only at sends | It takes the insert of a job too |

## Cost

One labelled correct model needs `bookkeeping`: it charges, and then takes a slot only if one is free. On the company, 16 further hazards appear among about 1,250.

## Left open

These stay proven: a race that needs three earlier inputs, behind a locked read; some faults behind an outbox that is written as a job row with a poller; and a backfill with a tenant field in every key. The last two were [fixed later](common-designs.md). A branch with a write and further steps is not folded, since that would change the indexes of its steps.
