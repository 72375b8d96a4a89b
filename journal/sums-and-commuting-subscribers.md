# Why narrow handlers with a continuation reached the limit

Times are CPU-seconds of one core on a busy machine, from single runs. All labels are model-labelled.

## The problem

An ordinary job table (`82_payout_engine_fix`: enqueue, work, requeue) took 230 s, and two of its checks had no verdict. `credit_quote` took
about 30 s, and `submit_credit` ended at 30 million states.

All 1,235 checks with a poller or a continuation, in the test models and in 330 edits of three generated companies, ran with a budget of 4 s. No generated one took
over 1 s, so the generator does not show this problem. The 43 that did not finish came from 13 test models. Each large leaf was the product of two inputs, and the list with one input had a few thousand states.

## What tied the two inputs

| Cause | How it was found | Change | Gain by itself |
|---|---|---|---|
| `in_flight + input.amount` in a shared row. Only a constant addend made a column dead, since a write is work only if it changes its row | With the amount replaced by 1, the model took 7 s | An addition changes its row exactly if the addend is not 0, so the kernel tests the addend and erases the column | 7 of the 8 long checks of the job table take under 1 s |
| The commit wrote the erased value without reading the cell, which counted as a change | `race_freedom` still joined both components, on that row | A write of the initial code is no change for independence. Any other write marks the cell | that check: from the limit to under 1 s |
| A subscriber was a continuation because it shared a *table* with a later write | Both models touch other columns, or only add to one | It is none if each column is only read, or only added to, by both sides | `credit_quote`: 0.6 s for the whole model. `submit_credit`: no check of a continuation is left |

## Options that lost

| Option | Why |
|---|---|
| A rule for an operation and its continuations | The baseline runs a continuation only after its parent has returned. The merged attempt of the rules may crash to free a lock, and completing it in place adds writes that others observe. No sound argument was found. |
| Compare only the steps after the send with the subscriber | Built first. Another publisher's copy can overtake an *earlier* write, so the repair `continuation_foreign_copy_fix` lost its continuation and was disproven. All statements are compared now. |
| Compare the columns alone | Built second, and **a wrong proof.** On random pairs of a publisher and a subscriber, 57 of 487 decided obligations that it proved were disproven with the continuation, and some of those models had no finding left. One side failed on every attempt, which its own check skips. Now each side must be unable to fail by itself. Of 432 further ones, 8 still differ, and each of those models has another finding. A review by a model then found a subscriber that looks up the publisher's later call, so externals count too. Peers that carry a value from one side to the other were added by reasoning. |
| Drop each commuting subscriber by itself | Its own continuations can conflict with the first operation. So all are dropped or none. |

Of all test models, the definition changes the continuations of only the four in `continuation_blocks_every_run`.

## Still slow

Two inputs that really share a tested cell, such as a credit limit (`moved_outbox_row`) or a revision (`revision_and_poller`), still multiply with their pollers, and take over 4 s for each check.
Input symmetry is off for inputs that arise, and could give at most a factor of two.
