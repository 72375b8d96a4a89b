# The time of the workers

The workers took nine tenths of an empty cache. The aim was a third of their CPU time, and no check over 5 s.
**Both are missed:** the time fell by 13 to 32%, and the slowest checks still take 20 to over 60 s.

## Where the time went

These are CPU seconds at `a08ba34c`, from `benchmarks.layers` with a sampling profiler, on a busy machine whose speed varied by up to two times.

| Model | Checks | Seconds | Largest terms |
|---|---|---|---|
| Ordinary, seed 8811, scale 0.4 | 4,566 | 314 | Checks without a search 145: rules 41, serial runs 31, early inputs 24, garbage collection 22, candidates 14. Searches 168, of which the solver 105 |
| With flows, seed 8812, scale 0.2 | 2,139 | 506 | The solver 450, with two checks over 58 |
| Tangled, seed 8813, scale 0.15 | 2,056 | 120 | |
| `tests/cases/handlers` | 354 | 467 | |

A check by rule took 9 ms at p50 and 0.38 s at p99. The second checks with resolved keys took 76 of the 314 s. Of 432 s in checks
over 4 s, MiniSat took 186, lemmas about 160, clocks 32, garbage collection 32 and copying models 22. The memory model
had 50 to 65% of a formula's variables. In a cluster, creating the engine and summarizing the single inputs took a fifth of each list's time.

## What was kept

| Change | Sample | Before; after |
|---|---|---|
| Equal operations of different checks are one object, so memos by identity outlive a check. Early inputs try the later rows first | 1,423 checks by rule, with equal results | 37.5; 28.6 s |
| The reads of a locked row share one moment, and a write is compared with the row at its commit | 33 lists | 212; 163 million propagations. The second part alone: 186 |
| Serial strategies stop after an input's last effect, and inputs are ordered by their largest commit | six long lists of idempotency | 83.5; 34 s, and two limits fewer |
| Congruence lemmas, with splits of their premises, and anticipated after 20 conflicting models | the same | 34; 20 s. The lemmas alone: 28 |
| The projection on writers ignores a `sequence` and ordering facts, so that symmetry applies | four lists, three of which had met a limit | 71.7; 12.1 s |
| A task releases its terms | collection after a task | 80; 25 to 30 ms |
| A wide goal with resolved keys stops at its first violation, if the original's findings have the same scope | 18 slow pairs | 17 have that scope. 16 of those have equal findings, and the other ends at a limit. **Removed again** (it is in 08e99823): with every operation forced wide, a review saw it drop findings in at least 7 of about 300 comparisons. The measured gains below include it |

On 32 quiet cores, `python -m benchmarks.layers --scale 0.6 --jobs 32 --seconds 60` with the workers' threshold for garbage collection gave
equal counts of verdicts. The seeds were new, each cell is one run, and `babee947` also has other changes of that day.

| Seed | CPU seconds: `a08ba34c`; `babee947` | Slowest check |
|---|---|---|
| 8821 | 913; 620 | 38.5; 19.9 |
| 8822 | 1,032; 786 | 48.3; 37.5 |
| 8823 | 955; 826 | two end at the deadline in both |

On the busy machine, 108 generated wide handlers took 362 and then 222 s, with equal verdicts, and `tests/cases/handlers` 395 and 279.
Seven of those 13 were slower, and their sampled lists have equal counts of conflicts, so little of that difference is shown to be a gain.

## What lost

| Option | Result |
|---|---|
| Dense numbers for MiniSat's variables ([patch](time-of-the-workers-dense-variables.patch)) | 53.4 against 51.9 s |
| CaDiCaL 1.9.5, tuned | 73 against 72 s |
| Congruence lemmas before the better strategies | 75.6 against 60.7 s |
| At most 4 assumptions for a lemma instead of 12 | 178 against 126 s |
| Skipping repeated passes over the lemmas | 99 against 91 s. A memo of refuted lemmas changed nothing |
| Other thresholds for garbage collection; options of `malloc` | 10 to 15% either way; about 5% |
| No resolved check for a goal with findings | A known finding would hide a new fault behind a mapping from the gate. Starting it later doubles the latency |

## What remains

The slowest checks prove that a faulty wide handler has no further finding of recoverability, for two inputs. One such list
takes 9 to 20 s, and small changes of the formula move that by a factor of two. Splitting it over workers was not tried. Resuming a search repeats a tenth of its work, and
the first replay and shortening of a trace take 0.33 s on average.
