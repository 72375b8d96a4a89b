# Totals against a baseline

## Problem

Idempotency and recoverability must tell "this work happened twice" and "this work is missing" from a legitimate branch,
without a specification of each handler.

## Options

| Option | Why not, or why |
|---|---|
| Each step does work at most once | Kept as the first test. Alone, it misses a retry that takes the other branch, and all lost work. |
| Compare final tables with those of a run without faults | Calls and publishes leave no row, and `fresh()` values differ in each run. |
| The user marks each step that must run | Kept as `required`. Alone, it finds only the losses that the user has thought of. |
| Count work by label, and compare with what one attempt for each input can do (chosen) | It needs no annotation, and the handler is its own specification. |

## What the plain comparison gets wrong

Each row is a correct design that it rejected, or a bug that it accepted, in the model-labelled cases.

| Design | Rule |
|---|---|
| A declined charge, and then a rejection | `failed_outcomes` are observations, not work. |
| A rejection after a successful charge, which the baseline's immediate rejection hid | `rejected-after-work`, a test without the baseline |
| A default after the timeout of a `read_only` call | The fault counts as observing every outcome that needs no other work. |
| A peer that is not idempotent, which made the checked operation look wrong | No comparison once a peer has written twice. |
| More inputs than `bounds.concurrency` | The baseline has a slot for each input. |
| A hold that is released again | Undone work has its own label, and another input can run before a compensation. |
| An input that fails in the baseline too, so that its scenario was skipped | `always-fails`, decided on an abstraction in which every row and call goes either way. It errs toward "can return". |

## Orphaned work

An attempt charges and crashes, another input takes the last slot, and the retry returns. The total has two charges and one
slot. No complete total has two charges, so the second test of lost work left it to idempotency, whose baseline has crashes.

| Option | Why not, or why |
|---|---|
| Every unexplained count is lost work | Each oversell would be reported twice, and so would the work of each `on_timeout`. |
| A marker for an attempt that stopped halfway | More state in the kernel, and the solver's deletion of attempts would need a new argument. |
| A static test that work certainly follows | It fails on a declined outcome and on a guarded write, which most real handlers have. |
| An unexplained count, and one input lacks a later label that each such input of a complete total has (chosen) | A function of the total's entries, so no reduction changes. The solver adds it only after it has needed a larger total. |

On 3,055 obligations of the cases and the review's models, it disproved the three target designs and recoverability in five
more models, where no expectation changed. The first version also blamed two requests whose sweeper had done
the later work, so linked inputs now count.

A write that a peer has already made, and a refresh that a retry repeats with newer data, remain false alarms with a hint.
Counting a peer's equal label would need the row in the label, or it would hide the loss of another row's update.

## Several findings in one obligation

A report lists each finding, so the search must continue past a known one.

| Option | Why not, or why |
|---|---|
| Collect all violations in one search | It cannot stop early, and a solver returns one model at a time. |
| Block the trace that was found | The same bug returns in another interleaving. |
| Close the pair of kind and target, and search again (chosen) | One more search for each finding, and the key does not depend on lines or on the engine. |

A total has no single step at fault. The labels of a closed target are therefore removed from both sides of the comparison,
and the target is the first by name that violates alone. A loss after a drop is a kind of its own, so that accepting a
dead-letter queue accepts no other loss.

## Cost in a replay

The baseline of one concrete scenario is explored lazily, and the concurrent one with three reductions
([semantics-state.md](semantics-state.md)). The worry was that it would explode on wide handlers. It does not, because a
concrete scenario fixes most branches. CPU seconds for a whole check at the default bounds, on a busy machine:

| Model | Replays and shortenings | Their sum | The slowest | Whole check |
|---|---|---|---|---|
| `buy_shipping_label_bug` | 84 | 1.16 | 0.09 | 35.6 |
| `create_refund_bug` | 25 | 0.38 | 0.15 | 40.4 |
| `perform_reimbursement_bug` | 144 | 3.37 | 0.22 | 32.9 |
| `ticket_cancel_order_bug` | 72 | 1.57 | 0.30 | 48.6 |
| `tracker_update_bug` | 60 | 2.89 | 0.39 | 22.6 |
| `wide_booking_lost_publish` | 5 | 0.05 | 0.02 | 5.0 |

`transaction_event_report_bug` was not measured: its check exceeded the 100 s that the measurement allowed.

Once the checks were faster, shortening and replay were up to a quarter of such a check. On the 64 traces of three of them:

| Change | Function calls | Actions after shortening, of 1,832 |
|---|---|---|
| Before | 18.5 million | 1,760 |
| Start each candidate after the prefix that it shares; cut an attempt only after it affected others; cache the generated values of a state's parts; analyze a slice once for each check | 8.9 million | the same traces |

These four were measured only together. Their CPU time went from 5.6 s to 4.1 s, in one run each on a busy machine.

Separately, `iter_steps` now flattens each operation once, and an alias is resolved without a walk. In a sampled cold check of
the company at scale 0.06, the time under `semantics/` fell from 5.0 s of 114 s to 1.8 s of 99 s (one run each, busy machine).
