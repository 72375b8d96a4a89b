# Work that no execution reaches, and two other wrong passes of the gate

Every requirement holds for a step that never runs. So an inverted guard before a charge, and the deletion of the only publish of a
refund, passed the gate with "No change against the base". The cases are in `tests/bugs/gate/unreachable_work` (model-labelled).

## Finding unreachable steps

| Option | For | Against |
|---|---|---|
| The steps that a search reaches, which coverage records already hold | exact within the bound | Rules prove over nine in ten obligations without a search, and a bound that is too low would look like dead code |
| One solver query for each step | exact for one attempt | The charge waits for a row that only a later step inserts, which needs a fixpoint over the service. Most runs load no solver |
| The abstract interpreter of sent values, which also ends infeasible paths | for any bounds; no new traversal | It joins paths, so it misses a contradiction between two variables |

The third won, as a subclass, so that no verdict depends on its pruning. A table can hold a row only if a reachable insert has
added to its key columns, which makes the inverted guard a least fixpoint. An update whose `where` never matches counts too.

It lists 3 steps in 907 models of `tests/cases`, `tests/corpus` and the pairs of designs, each in a model that was written to have one,
and takes 0.9 CPU-seconds for all of them. A tenth of the generated company takes about 0.7, and has such steps in its wide handlers, whose conditions are random.

**A wrong guess.** The comparison with the interpreter failed on seed 1193, where `row.version < row.balance` never holds from (0, 0).
The analysis was right: a search also starts from a superset of the later rows. The test now skips those scenarios.

A new unreachable step is a weakening, and not an unknown obligation: dead code is no violation, and a reviewer can approve it once.

## A selection without the sender

With `--select` of a receiver, its sender's known duplicate was not checked, so new work behind it passed. Taking each unselected
sender to repeat would fail the edits behind every correct outbox with a `fresh()` identity. Widening the selection only with a base
fails too, since a base is often an earlier run. So each run also checks the operations upstream of its selection, and reports only
the steps that their findings expose. Checking only their idempotency missed a shared identity, which blocks recoverability.
The cost is that a selection no longer saves the checks of its senders.

## An invalid base

An earlier fix let an edit pass against an invalid base unless the model had an opt-out or a mark, and so passed `none` to `by_key`.
Passing the edits that touch only the lines of the base's errors was rejected: in flow style, one line can hold a whole declaration.
Each such edit now exits 3 until it is approved. The documented CI jobs compare with the last valid model, so a repair passes there.
