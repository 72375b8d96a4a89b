# Proofs by rule

This entry is about the rules on paths. [Rules for handlers with many paths](rules-by-induction.md) continues it.

## The problem

A company model has about 6,660 requirements and as many goals of dependencies. A plain search of one of them takes up to
10^8 states, and it only covers the bound. A rule has to prove the common handlers in under a millisecond, for every bound.

The hard part is not "each step works once". Idempotency and recoverability compare *totals* with a baseline, so a rule must
exhibit a baseline execution for every real one, whatever the peers do and however often they are redelivered.

## Options

| Option | Outcome |
|---|---|
| One template for each pattern | Not built. The generated company has about 2,250 shapes of handlers, composed of 3 to 20 steps, and a template says nothing about the steps around it. |
| Dominating guards on the syntax tree, in linear time | Not built. It loses the branches that a later step correlates with an earlier one (`if: not is_new`, a stored decision), which most handlers have. |
| Symbolic paths, row facets and a merged attempt | Chosen. One relation, "a guarantee contradicts a precondition", covers the inbox row, the status change, the version guard and check-then-act under any mutex. |

The argument for totals has three parts.

1. *Merging.* All effective commits of a class lie on one path, so one baseline attempt can make them at their real times. Sends
   have stable keys, so they may move.
2. *Relevance.* Only peers that write what the operation observes have to be merged too. An unguarded peer is harmless if it
   only increments a column that nobody tests.
3. *Atomicity,* for recoverability only, whose baseline is serial: the merged attempt uses shared rows at one instant.

## Share proved

`python -m benchmarks.rule_coverage --seed 1`, on the goals without a seeded bug. Seed 3, which was not used while writing the rules,
gives the same shares within 1.5 points.

| Property | Goals | Proved | By rule (with runtime facts) | Mean CPU time |
|---|---|---|---|---|
| idempotency | 2,501 | 99.4% | `guarded-work` 2,387 (73), `no-work` 100 | 2.2 ms |
| recoverability | 2,028 | 94.1% | `resumed-work` 1,712 (998), `single-effect` 197 | 1.8 ms |
| serialization | 873 | 95.2% | `exclusive-windows` 831 (117) | 1.8 ms |
| result replay | 772 | 100% | `stable-result` 772 | 0.35 ms |
| ordering | 425 | 88.5% | `version-guard` 237 (2), `ordered-transport` 139 (139) | 0.54 ms |
| absorbs duplicates | 2,600 | 98.3% | `guarded-work` 2,456 (74), `no-work` 100 | 0.31 ms |
| keeps identity | 9,879 | 100% | `determined-field` 9,879 | 0.09 ms |

That is 96.6% of these requirements, and 13.2 CPU seconds for all 19,142 goals (0.69 ms each; a second run took 9.9 s). `single-delivery` never applies, because
the company has no `at_most_once` subscription.

What each change gained, at scale 0.3 with seed 1. The generator changed between the first two rows, so they are not strictly comparable.

| Change | Idempotency | Recoverability |
|---|---|---|
| First version | 93.3% | 79.8% |
| Appends observe nothing; claims; rechecked reads; row locks under snapshot isolation | 96.4% | 89.8% |
| A slice omits foreign writes whose key literals differ (a shared inbox) | 99.2% | 92.3% |

The rest is mostly not provable. With seed 1 at scale 1, the may search finds a violation for 242 of the requirements that no rule
proves (seeded bugs and absent facts), proves 40, and needs more than 2 s for 6. Most of those 46 are partitioned aggregates with an
absent fact, where a peer is not deduplicated. They were left to the search.

## Time

CPU time for all goals at scale 0.3 (about 5,400), on a loaded machine, one run each.

| Change | Seconds |
|---|---|
| First version, with paths cached by operation | 6.1 |
| One analysis for all goals with the same operations and tables; memoized row accesses and exclusions | 5.2 |
| Cached observations and column writers, together with `gc.freeze()` in the benchmark | 2.7 |

The last two were not measured apart. The first goal of a group of peers pays for the analysis, so idempotency is the slowest
property. The maxima are garbage collections of the cached paths.

## Wrong proofs, and what found them

Each is now a near miss in `tests/rules/test_patterns.py`. None showed in the corpus, in the company, or in the first 2,400 random models.

| Wrong assumption | Found by |
|---|---|
| If a guard shows that one attempt did a call and later work, the baseline can do both. It cannot, if the call timed out in between. | 7 of 12,000 composed models, once mutations wrapped steps in `on_timeout` |
| A write that matched holds its row lock until the attempt's instant. Not if it belongs to an earlier commit. | 1 of 33,000 composed models |
| An `on_duplicate` outcome matters only if it is tested. A bound bookkeeping call is an observation by itself. | 1 of 25,000 free-form models |
| A write-once column is stable, so it may be read earlier. Not before its row exists. | reading the argument again; no random model |
| A serial member protects a read until a later commit. A retry can continue after a commit in between, with other inputs before it. | 1 composed model, once handlers had several small commits |
| The outcome of a call without a key matters only in an `if`. It can also decide a `where` or a value. | 1 of 30,000 more free-form models |

The lessons: uniform random handlers rarely satisfy a rule, so they test little; mutations of composed patterns do. The errors were
all in the merging and atomicity arguments, none in the guards. And random testing at these rates does not replace a second reader.

After the last fix, the long mode (`RETRYCHECK_MODEL_COUNT=10000 RETRYCHECK_SEED=700000`) confirmed 26,241 proofs, each at the default
bounds and at one larger bound; 37 of these 52,482 searches ended at their limit of 1 s. Another 35,000 free-form models, for idempotency,
absorbing duplicates and recoverability only, showed no error either. About 300,000 models ran over all versions.

The reference search was too slow as an oracle: 200 models took 16 CPU-minutes, and 157 searches timed out at 4 s. The kernel takes
about 20 ms a proof.

## Further decisions

- The baseline of idempotency runs at most `bounds.concurrency` attempts. A merged attempt that spans a crash and its retry needs a slot
  of its own, so that proof is refused when `concurrency < inputs`.
- A table that an operation outside the slice writes may change in any way, although no scenario has that operation. The exception is
  *keeps identity*, which is defined without peers.
- No bound has two inputs of the operation together with a peer, but a rule covers that case. The tests add such scenarios.
