# The fourth search for wrong proofs

## Method

The author wrote none of the checker. Each batch is about 20 small designs, of which most break one assumption of the
contract, of a recent fix, or of a speed change. The `# expect` lines were written before the run, and are
model-labelled. A model counts below if the requirement that it violates was proven in its first run.

| Batch | Aimed at | Models | Faulty and proven |
|---|---|---|---|
| 1 | the baseline and its totals, the moment at which a race is judged | 21 | 15 |
| 2 | bounds, dependencies, designs that are faulty without any fault | 21 | 10 |
| 3 | setup inputs, numbers that are read back, outdated copies, `fresh()` | 20 | 6 |
| 4 | the new premises between operations | 20 | 12 |
| 5 | orphaned work, mixed values, reduced slices | 19 | 4 |
| 6 | relaxation, versions in race freedom, unobserved tables, implied identities | 23 | 0 |
| gate | edits that add a bug or a weakening, each also with a warm cache against `--no-cache` | 32 | 5 passed |

[The public bug reports](public-bug-reports.md) gave three more such models. The last batch is empty, but it aimed only at
the speed changes. Each batch on the definitions found something, so the review of those did not converge. The models
are in `tests/cases/aimed`, or beside the cases of their fix.

## Findings

| Kind | Example | Now |
|---|---|---|
| Work that a crashed attempt leaves, when its retry takes another path | A charge, after which another order takes the slot | disproven |
| Any total loss in an operation whose row a peer creates, since the baseline could run that peer last | `at_most_once` was proven `guaranteed` | unknown |
| A write after the commit that had protected the read | A payout, and then a reset of the balance | disproven or unknown |
| Steps of one input that hold the values of different attempts | One token is stored, and another is mailed | disproven or unknown |
| A race without a `read`, or whose write is in a subscriber, a poller or a callee | A balance is tested, and debited later | unknown |
| No input could name a `fresh()` key | A reply overtakes the creator's second write | unknown |
| A number that is read back for a reply, or on a retry | A numbering service | disproven |
| A sender that outlasts the receiver's `retry_window` | A publisher that retries for 14 days | unknown |
| A callee's result was taken to be unique, and its provider keys to be its own | A customer's identifier as the key of a charge | not proven |
| A rule proved a loop with `bounds.items: 1` | One key for all parcels. It also passed the gate. | unknown |
| A new `bookkeeping` table with `unique: false` was no weakening | Duplicate ledger rows passed the gate | stopped |

All but the last two were in the definitions or the shared analyses, where a differential test cannot see them.

## The speed changes

Aimed models found nothing there, so these comparisons ran as well. They use the cases in `tests/cases` as starting points,
where the long modes use only the corpus and generators. They ran on one busy machine, on commits from c3fb028 to 00664f5.

| Comparison | Sample | Timeouts | Wrong |
|---|---|---|---|
| The rules on paths, joined or not, with the search, on generated status machines with 1 to 3 stages and up to 2 peers | 4,283 seeds, 26,295 proofs | 0 | **1** |
| The same on mutants of the cases | 1,907 walks, 14,647 proofs | 1 | 0 |
| Each reduction with the plain search, on mutants of the cases | 620 models | 6 | 0 |
| All layers, no rules, the plain search, the solver, and whole against reduced slices | 412 mutants | 5 | 0 |
| A warm cache and pipeline with new ones, over 4 edits, half of them by the solver alone | 720 histories | 30 | 0 |
| The long mode of the lazy solver | 975 seeds | 2 | 0 |

The wrong proof was by `guarded-work`. An attempt reads a flag, sets it in its first stage, and branches on the early read in
its third. A retry reads the flag that its own input has set, and does work that no single attempt does. Commit 864b25a
fixes it.

A last sample on 864b25a, of 328 status machines and 634 walks, found a second one, which was open when the review ended.
With `bookkeeping: true` on the call of `tests/cases/rules/shared_call_decides_a_rollback.yaml`, `guarded-work` proves idempotency,
and the search finds `surplus-work`.

Two other differences were no errors. One was a finding of `mixed-values`, which a check beside the rule reports. In the other,
the search without reductions left a finding from later rows unknown, which the reduced search refuted.

## What remains

These designs are faulty, and proven in every default requirement.

| Design | Why |
|---|---|
| Two subscribers share an inbox row; one provider key without `values` serves all elements; a version guard skips an increment | An execution without faults skips the same work, so it needs `required`. |
| A report stores a sum of two rows that it read at different times; a number is read before its increment, and only returned | Nothing that another input uses is overwritten. |
| A delayed duplicate succeeds after a rejection; a retry returns another token than the stored one | That is `result_replay`, which is no default. |
| A `sequence` comes from the counter of another key than the receiver's | It is a listed assumption. |
| A query fails once on another attempt's intermediate state | Its retry succeeds. |

Race freedom is also proven, on a listed assumption, if a callee writes after its caller's lock is released.

Three edits still pass the gate: a second subscriber starts to use an inbox, a condition can never hold, and a call with an
effect goes to a new external that is declared `read_only`.
