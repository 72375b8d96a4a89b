# An independent search for wrong proofs

The differential tests compare the rules, the reductions and the cache with a plain search, and they
passed. They cannot see an error that both sides share, and they reach only what their generators
build. This review read each soundness argument for its assumptions, aimed models at those, and
mutated existing models. All models and expected verdicts here are model-labelled.

## What broke

Every row was answered `proven`. Models are in `tests/corpus`.

| Where | Cause | Fix | Test |
|---|---|---|---|
| Scenarios | A limit that a comparison reaches through `let`, arithmetic (`amount - 100 > 0`, `-amount > 100`), an `initial` value or a list type was never sampled. Six variants of one double charge were proven. | `boundaries.py` solves each comparison, and a compared domain takes the literals that it holds. | `sample_threshold_in_binding`, `test_scenarios.py` |
| Scenarios, rules | A field was never `null`, so the branch of `input.token == null` was dead. | Such a field takes `null`, and rules leave the operation to the search. | `sample_null_field` |
| `resumed-work`, `single-effect` | `is_last` asked only whether a return after an effect adds work. Completion is shown only for paths without faults, so an attempt that always fails after a false `expired()` or a reconciled timeout counted as complete. | `can_fail_after` | `failure_before_expiry`, `failure_after_reconciled_timeout` |
| `resumed-work` | A bookkeeping call that takes the key of another call counted as a last effect, but a total counts its outcome only after the reply. | `_awaits_observation` | `bookkeeping_call_takes_key` |
| `determined-field` | A goal named its target by name alone, so a topic and a callee of one name were confused. With different fields, the kernel also reported a violation that did not replay. | `Goal.targets_callee` | `topic_named_like_callee`, and its variant with other fields |

The first two rows change the language's definition of the bound. The guard against unreached steps did not
help there, because the branch only chose a key. None of 2,817 slices of the corpus, the benchmarks, the freight
example and an eighth of the generated company changed its number of scenarios. The rules prove 1,909 of the
company's 2,059 recoverability goals, with and without the fixes of those rules.

Two more gaps in the arguments were closed without a model that exploits them: a spliced attempt could fail after a
reconciled timeout, and a colliding call that timed out did not count as shared.

The loader refused `fresh()` and a call's value in an `int` column, although `fresh()` stands for a timestamp too.
It now accepts them, and arithmetic on such a value gives unknown.

`test_kernel.py` missed a lowering without serializable isolation in 150 random models, and caught one without
rejections only at the 32nd. `tests/support/focused_slices.py` adds families for waiting, rejections, upserts and
write skew, which catch nine seeded faults in under 4 s. Clearing `assigns_values` was not caught either. It only
evaluates the same expressions again, so the seeded faults set it, or drop the assignments, instead.

## What held

`tests/support/mutated_models.py` made the mutants. `test_mutants.py` keeps the first kind of walk; the others were
throwaway drivers around it. A proof was checked by the search with its consumed facts alone, a sample of them also
with three inputs or more attempts.

| Walk | Models | Checked | Cut short by time | Findings |
|---|---|---|---|---|
| From the corpus, keeping mutants that lose no proof | 19,788 | 38,113 proofs | 384 | 1 |
| The same, one property at a time | 41,390 | 21,533 proofs | 603 | 0 |
| From an empty handler | 137,655 | 96,497 proofs | 746 | 0 |
| Guided by new pairs of return sites in the rules | 133,111 | 104,480 proofs | 5,391 | 0 |
| All reductions against the plain search, some with three inputs | 21,308 | 34,191 sweeps | 384 more | 0 |
| Edits, reverts and changed options against one loader, pipeline and cache | 11,863 runs | verdicts of an empty cache, and replays | 7 more | 0 |

Aimed models that held: a write conflict on a dead counter that releases an `unlimited` lock, against independent
inputs (`abort_releases_unlimited_lock`); 61 unusual steps against the loader, with and without rules. Reading
`runtime.py`, `flatten.py`, `labels.py`, `equal_scenarios.py`, the fixpoint and `forwarding.py` found no mismatch with
the language. The bounds are part of each cache key, so a proof that needs `concurrency >= inputs` is not reused elsewhere.

## Wrong guesses

Mutation was expected to find most errors. It found one, in its first four minutes, and none in over 300,000 further
models. A wrong proof with three steps needs five options at once (`as`, `on_timeout`, `reconciles`, a test of the
outcome, `fail`). The other findings came from reading, and from asking where else the first one's assumption is made.
So the counts above say little about the recoverability rules on paths with call faults.

## Left open

- Two senders that use one identity for different messages are each proven to keep identity. A subscriber that keys a
  charge by the differing field is then proven. Identities of different senders are usually disjoint, and the model
  cannot say whether they are, so a check would make most shared topics unknown. `docs/semantics.md` states the assumption.
- The same holds for a sender that repeats a `unique` value, or sends `null` to an operation that never tests for it.
- Sampling is still finite. A `sequence` never reaches a threshold, a field that is tested for `null` only through
  `let` is never `null`, and a string that a step stores is not tried as an input. The second review fixed these three.

# Second review

It read the rules against the interpreter again, with one question for each use of a path: can the
attempt have done something that the path does not show? Then it read each optimization as it was added.

## What broke

Every row but the last was answered `proven`. None of the fixes changed the rules' share of the
generated company (19,142 goals), or the number of scenarios of any of 3,277 earlier slices.

| Where | Cause | Fix | Test |
|---|---|---|---|
| `resumed-work` | A merged attempt met a reconciled timeout after its last commit, and then failed where the real retry returned. `can_fail_after` looked only at faults before an effect. | `always_completes` covers every failure whose faults also occur on a path to an effect or a return. `can_fail_after` is gone. | `failure_after_timeout_in_first_attempt` |
| `resumed-work` | The same, with a failure that depends on a row which decides no work, and so was not observed. | the same | `failure_after_timeout_without_log_row` |
| `guarded-work` | With `retry: true`, a call is applied, times out, and its resend yields a transient outcome. One attempt then has the effects of two paths, which an exclusion of two attempts does not prevent. | `can_hide_effect` | `resend_hides_charge_after_claim` |
| The semantics, `single-delivery` | The same double charge under `at_most_once`. Totals were compared only after a second attempt or `on_timeout`, so the search proved it too. | A resend after an application starts the comparison. | `resend_hides_charge_in_single_delivery` |
| Row locks in all rules | A `for_update` read counted as having locked a row because a later read found it. Under `mysql_repeatable_read`, that read can see an older snapshot. | The later view must not be older. | `snapshot_shows_deleted_row` |
| Guards in all rules | `set: {status: reply.outcome}` on a timeout path stores a literal that the column's type does not list. That state had no transitions, so it looked final. | A graph has every literal that is written or compared. | `outcome_outside_column_list` |
| Scenarios | A `sequence` never reached a threshold. `a > b + c` and `a > b + 1` were false for the values 1 and 2. A constant that was added before a value was stored, or in the first of two `let` steps for one name, moved no threshold. `null` was not followed through `let`. A stored string was not tried as an input. | `boundaries.py`, `domains.py`, `samples.py` | four `sample_…` models, `test_scenarios.py` |
| Reuse of reports | A check that ended early behind a lasting unknown was cited nowhere. The report counted as complete and was reused, with unknown in place of disproven. | Any such check makes the report incomplete. | `test_runs.py` |

The resend and the samples change the language's definitions of idempotency and of the bound.

## Generators

All rule errors came from reading. The question afterwards was which generator could have found them,
so each ran against the rules before the fixes.

| Generator | Models | Wrong proofs before the fixes | After |
|---|---|---|---|
| A free grammar with a small vocabulary, faults in most calls and weights drawn for each model | 23,000 | 0 | 0 in 70,000 |
| 13 fixed shapes with random options, whose branches test the latest result (`fault_models.py`) | 27,000 | 18 | 0 in 92,000 |
| The same with one to four mutations | | not run | 0 in 147,000 |

I expected the free grammar to be dense enough, and it was not. The default suite runs 400 of the fixed
shapes, which is too few to rediscover these errors; the corpus models guard against those.

With the fixed shapes, 2,500 seeds reach 98% of the statements and branches of `rules/`. They never reach a proof by
`_find_closed_guard`, a version that is incremented from a guarded read, or the change test of an upsert
that adds to a column. These were read again, and hold. Coverage had said nothing about the errors above:
each was a missing case, not an untested line.

## The speed work

| Subject | Check | Result |
|---|---|---|
| Loader, planner, fixpoint, report builder, batched executions | `test_edit_sequences.py`: histories of seven files with errors, reverts, overlapping runs, faults, deadlines and cancellation | 28,000 reports with the bytes of a new loader and pipeline; it led to the last row above |
| The service, excerpts and the `--base` gate | the same histories through `submit --base` on two servers, against `check --base --no-cache` | 1,640 runs with equal verdicts, comparisons and exit codes |
| Renderers on excerpts | five formats against the same run with a whole base report | 558 equal outputs; in one more, the driver could not get the base report, because its `--select` matched nothing |
| Signatures of scenarios, shared lowering, derived row locks | read against the interpreter; all reductions against the plain search on mutants of the corpus | 46,700 sweeps with equal findings |

## Assumptions that stay

The language defines an identity and a `unique` field as declarations about the messages, and checks each
sender alone. So two senders with one identity, and a sender that repeats a `unique` value, are assumptions
and not errors of the checker. `docs/proven.md` now lists both.

Sampling is still finite: two stored offsets in a row, a stored negation, and two `sequence` fields of one
input that differ are not covered.

A direct subscriber depends on the result replay of its publisher's callees even if the message is a function
of the publisher's input. Dropping that is sound, as it is for `forwards_identity`. But the language gives
that dependency to every checked property, and allows a change only where a rule proves too much, so it stays.
With seed 1 it would change no verdict of the company (11 unknowns through a dependency), and at ten times
the size it would prove 3,615 of 4,014. The change is to apply `Check.restrict_outcome` to `keeps_identity` too.
