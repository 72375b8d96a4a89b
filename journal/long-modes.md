# The long modes on new seeds

Only about 240 seeds of the differential tests had ever run. The first two runs used 21 machines of 8 cores for 41 minutes,
which is 115 core-hours.

## Method

A driver called each seeded test of `tests/differential`, `tests/search/test_reductions.py` and
`tests/search/test_state_space.py` with one seed in a forked process, so that a failure or a timeout cost only that seed.
The timeout was 120 s in the first run and 100 s in the second. One seed can be repeated with:

```sh
RETRYCHECK_MODEL_COUNT=1 RETRYCHECK_SEED=1003933 scripts/test tests/differential/test_rules.py
```

A seed is *empty* if it had nothing to compare, such as a model without a proof by a rule. The tests reject a batch of only
such seeds. A seed means another model once a generator changes, so use the commit of its run. `tests/databases` and the
tests without seeds did not run.

## Counts

The first run is of 34d13c1, with seeds from 1,000,000. The second is of 30405c1, which has the first fixes and some
changes of the semantics, with seeds from 2,000,000. Each cell is seeds / empty / timeouts / **failures**.

| Tests | First run | Second run |
|---|---|---|
| rules | 59,337 / 21,371 / 0 / **28** | 39,757 / 14,291 / 0 / **2** |
| mutants | 19,236 / 282 / 7 / **18** | 19,679 / 279 / 5 / **13** |
| solver | 10,827 / 0 / 5 / **2** | 13,629 / 0 / 11 / **198** |
| kernel | 6,616 / 9 / 7 / **38** | 4,272 / 8 / 0 / **0** |
| the kernel's transitions | 22,976 / 6,848 / 1 / **44** | 13,838 / 4,254 / 0 / **0** |
| symbolic values | 12,339 / 304 / 0 / **28** | 7,248 / 168 / 0 / **19** |
| reductions | 2,547 / 20 / 23 / **0** | 1,623 / 10 / 15 / **1** |
| partitioned leaves | 8,524 / 1,757 / 6 / **0** | 5,581 / 1,134 / 1 / **0** |
| pipeline, its six tests together | 9,324 / 0 / 285 / **108** | 3,210 / 0 / 105 / **45** |
| edit sequences | 622 / 0 / 44 / **0** | 409 / 0 / 33 / **1** |

The search confirmed 216,380 proofs by rules, and ran out of time on 666.

## Failures

| Kind | Seeds | Effect |
|---|---|---|
| A rule started from the declared rows where the search starts from later ones | 1003622, 1016546 | a proof where the search says unknown |
| `stable-result` took an `overwrite` external to replay a failed outcome | 1003933 | wrong proof |
| `guarded-work` on a serializable append to a `unique: false` table; on a key that only another subscriber makes `null` | 1016937; mutant 1003102 | the rule contradicts the search |
| Rules ignored that a call's result can equal another value, or that a callee rejects a shared request | mutants 1000129, 1003366, 2002255, 2010339 | wrong proof |
| The rules for serialization ignored a `null` lock key, and an `update` without `set` | mutants 1004507, 1005435 | wrong proof |
| `kept-conditions` missed a stored `null`; `merged-work` missed a peer's compensated write | 2012567; 2033272 | the rule contradicts the search |
| The solver missed a race of a prefix read with a row whose key has `null` | `prefixes` 1000076 | wrong proof |
| The solver dropped attempts that could not continue | `isolation` 1000132 | missed steps |
| The solver had not yet followed the expiry of initial rows, a change that was minutes old | 196 seeds, such as `retention` 2000052 | wrong proofs, and traces that did not replay |
| The solver disagreed on lagging reads | `lags` 2001038, 2001150 | not examined: both passed on a later commit |
| The kernel without reductions had fewer states than the interpreter | 1000203 | gone in the second run |
| A leaf reported a step that its values do not reach; an `IndexError` in the comparison | 1001111; 1000439 | pass on a later commit |
| Equal goals had different digests, so a pipeline that had run other versions reported another `check_digest` | 2000521 | same verdict |
| Tests that failed on a fact from a preset, or on an honest limit | pipeline 1000001, 1000280; reductions 2000843 | none |

In the first run, the cause of the pipeline's 90 failures on a limit or a fault was not recorded. The one that was examined
was the test's budget. No comparison of the pipeline's verdicts failed in either run.

## What we learned

- The rules failed on 1 seed in 2,000, and the kernel on 1 in 170, so the 240 seeds could well pass. After the fixes, the rules
  failed on 1 in 20,000.
- The mutants found 31 failures in 13 core-hours, and the random models of the rules 30 in 20.
- A change of the semantics made the solver wrong on 1 in 60 random models. Run the long modes after the last such change.
- In the second run, half of the pipeline's time went to the 3% of its seeds that hit the timeout.
- Neither run covers the speed changes that came after 30405c1. [The fourth review](fourth-soundness-review.md) has other samples.

## After the lazy solver, joined paths and reduced slices

Three more runs used 24 machines of 8 cores, for 50, 21 and 17 core-hours, with timeouts of 100, 60 and 45 s. Fixes landed between them. They
added the seeded tests outside `tests/differential`, which had never run on many seeds. Skipped seeds, and those whose generator made an invalid model, count as empty.

| Tests | 9d9c792, from 5,000,000 | b63f695, from 6,000,000 | 645b37f, from 7,000,000 |
|---|---|---|---|
| covered lists | 11,463 / 0 / 0 / **0** | 4,475 / 0 / 0 / **0** | 3,425 / 0 / 0 / **0** |
| edit sequences | 343 / 0 / 14 / **0** | 180 / 0 / 9 / **0** | 164 / 0 / 11 / **0** |
| plan/test_evaluation.py | 656 / 0 / 0 / **0** | 267 / 0 / 0 / **0** | 224 / 0 / 0 / **0** |
| kernel | 3,741 / 3 / 5 / **0** | 1,681 / 0 / 3 / **1** | 1,287 / 3 / 1 / **0** |
| agreement of the layers | 8,758 / 45 / 0 / **5** | 6,768 / 30 / 0 / **1** | 5,475 / 21 / 0 / **0** |
| mutants | 21,585 / 295 / 4 / **3** | 8,139 / 105 / 7 / **1** | 6,988 / 74 / 2 / **0** |
| pipeline | 3,947 / 7 / 57 / **5** | 1,795 / 5 / 30 / **1** | 1,441 / 2 / 36 / **0** |
| semantics/test_random_models.py | 11,313 / 2,198 / 1 / **42** | 4,143 / 872 / 0 / **0** | 3,408 / 700 / 1 / **0** |
| reduced slices | 3,382 / 26 / 52 / **9** | 1,830 / 0 / 33 / **6** | 1,524 / 0 / 34 / **0** |
| reductions | 707 / 0 / 8 / **0** | 301 / 0 / 4 / **1** | 238 / 0 / 6 / **0** |
| rules | 105,511 / 26,072 / 0 / **3** | 39,998 / 9,912 / 0 / **1** | 32,933 / 8,186 / 0 / **0** |
| the solver's backend against Z3 | 72,667 / 633 / 0 / **0** | 13,369 / 104 / 0 / **0** | 5,331 / 37 / 0 / **0** |
| snapshots | 498 / 0 / 18 / **0** | 244 / 0 / 12 / **0** | 234 / 0 / 11 / **0** |
| solver | 30,062 / 0 / 5 / **11** | 15,673 / 0 / 8 / **1** | 12,518 / 0 / 10 / **2** |
| partitioned leaves and transitions | 9,619 / 2,566 / 0 / **4** | 7,294 / 1,885 / 1 / **0** | 6,020 / 1,637 / 0 / **1** |
| symbolic values | 5,610 / 107 / 0 / **0** | 2,190 / 68 / 0 / **0** | 1,798 / 41 / 0 / **0** |

Every failed seed was run again on later commits, but for some of the 42 of `semantics/test_random_models.py`, of which 28 were and passed. docs/reliability.md lists those that still fail. These pass:

| Kind | Seeds | Effect |
|---|---|---|
| Partitioned leaves lacked the baseline's complete histories, and missed lost work | 5000755, and three more | wrong proof |
| The solver missed races, some of lagging reads, and a violation of ordering | agreement 5000064 and four more; `lags` 5001577, 5001683; 5000443 | wrong proof |
| `resumed-work` missed an input that fails on every retry | staged mutant 5000547 | wrong proof |
| `resumed-work` against a finding of mixed values; `guarded-work` omitted a repeat | 5038004, 5060652, mutants 5003275, 6007897; 5034146 | the rule contradicts the search |
| The solver built a circular term, or a strategy that did not explain its execution | `lags` 5000463 and two more; 5001798, 5008511 | an exception |
| A trace did not replay on the whole slice, or at all | 5001709, 5001865, 5003208 and eight more; 5000803, 6000539 | a refused replay, or an unknown by `fault` |
| Fewer facts disabled a delivery; the reduced baseline lacked a total | 5000232; 5000578 | not examined here |

- The backend never disagreed with Z3 in 91,367 seeds. The solver's failures were in what it encodes.
- The tests that had never had a long mode gave 56 of the first run's 82 failures, in a fifth of its time.
- Failures fell from 82 to 13 to 3, in runs that were also shorter: 1.6, 0.6 and 0.2 for each core-hour. Each run still found a new kind.

## Two proofs of race freedom that the search contradicted

In seed 6003923 a read follows the attempt's own insert into a table that is not unique, and may lets it find no row. In mutant
5019393 a rival inserts a row and another attempt of the checked input deletes it, which the monitor does not follow. Both executions look
harmless in a real database. But the contract defines the verdict, so `current-reads` now steps aside for both. A company at scale 0.2
lost no proof.

## 2,000 seeds after the fixes of wrong proofs

[long-modes.py](long-modes.py) is the driver. It had 4 to 8 processes at the lowest priority, on a machine of 32 cores with a load average of 30 to 180,
and a timeout of 60 s. Every mode at 2,000 seeds would take about 47 core-hours, by the first seeds' times, so the slow ones had fewer.

```sh
python journal/long-modes.py results.jsonl --seed 13000000 --modes main --minutes 45
```

A first run of all modes on 9bff5e5, from seed 12,000,000, had 16 to 2,000 seeds of each, among them 1,163 of the solver's rare cases and 821 of the
layers' agreement. One failed: [12000163](bug-publisher-doubt-needs-fact.md). The second was of 5990add, from 13,000,000:

| Tests | Seeds | Empty or skipped | Timeouts | At the test's limit | Failures |
|---|---|---|---|---|---|
| kernel | 2,000 | 1 | 4 | | [1](bug-rejection-by-prefix-read.md) |
| solver, random models | 2,000 | 0 | 0 | | 0 |
| rules; rules on staged handlers | 2,000 each | 561; 419 | 0 | | 0 |
| partitioned leaves; the kernel's transitions | 2,000 each | 428; 657 | 2; 0 | | 0 |
| the simulator of the partitioned search | 2,000 | | | | 0 |
| the solver's backend against Z3 | 2,000 | 21 | 0 | | 0 |
| PostgreSQL; MySQL | 2,000 each | | | | 0 |
| unfiltered models: fixpoint and replay | 2,000 | 0 | 1 | 12 | [1](bug-doubted-trace-does-not-replay.md) |
| the same: with and without rules | 2,000 | 2 | 0 | 12 | 0 |
| the same: fewer facts | 2,000 | 2 | 0 | 9 | [1](bug-publisher-doubt-needs-fact.md), seed 13000966 |
| all six properties, with a continuing subscriber; with a read by prefix | 100; 86 | 1; 0 | 0; 3 | 11; 4 | 0 |

The test's limit was then 100,000 states at the smallest bounds, and is now 20,000,000. Of those 48 cases, 16 ran again: 11 passed, and 5 exceeded 150 s.
The others did not, for lack of time. No timeout was examined.

- A difference of 11 in a count of 1,907 states was a wrong proof of a handler of three steps. No smaller sample had met it.
- The three other failures were in `plan/doubts.py`, which changes a verdict after the engines have agreed.

A third run, of 47471ea from 14,000,000, had 18 minutes. It lacks the later changes of the hazards.

| Tests | Seeds | Timeouts | Failures |
|---|---|---|---|
| kernel; solver | 385; 430 | 2; 0 | none |
| rules; on staged handlers | 2,000; 1,383 | 0 | none |
| partitioned leaves; the kernel's transitions | 1,781; 2,000 | 2; 0 | none |
| mutants | 895 | 0 | [14000299](bug-result-field-of-one-subscriber.md); 14000244 |
| unfiltered models: fixpoint; rules; fewer facts | 685; 865; 830 | 0 | [14000690](bug-result-field-of-one-subscriber.md); [14000773](bug-publisher-doubt-needs-fact.md) |

14000244 and 14000773 still fail. In the first, `stable-result` proves a handler that deletes the row of a `fresh()` key and then sends that key. The search lets
another input carry such a key, and says unknown. By reading, the proof holds, as no step names a row by an input's field. No fix was tried.

## Before and after the second speed work

Both runs had 10 to 22 processes at the lowest priority, beside other work, and timeouts of 180 to 240 s. They took 10.5 and 6.4 process-hours. A cell counts
the seeds of all tests of a group.

| Tests | a08ba34c, from 31,000,000 and 31,001,000 | ddd63806, from 32,000,000 |
|---|---|---|
| kernel | 415 | 498 |
| solver: random models; rare cases | 526; 3,209 | 610; none |
| rules; mutants | 4,100; 1,134 | 3,649; 1,279 |
| composed search | 9,313 | 7,986 |
| pipeline and unfiltered models | 1,191 | 4,846 |
| agreement of the layers; symbolic values | 2,245; 1,300 | none |
| atomic starts; reduced slices; reductions | 3,508; 460; 33 | 3,128; 354; 62 |

So most modes still lack 2,000 seeds, which cost the kernel's mode alone about two core-hours. No failure was a wrong proof outside a listed assumption:

| Seeds | Cause | State |
|---|---|---|
| `retention` 31000015 | The solver decoded the second of two pending calls wrongly, so its trace did not replay | fixed |
| cuts 31000032, 31001143, 31001360 | In must, a subscriber outside the cut kept the whole model from a final state or an expiry | the test skips that comparison |
| cuts 32000338 | Two services send one provider key from different sources, and one is refused for good. The cut assumes that they do not, and proofs list that | fails |
| composed kernel 32000059, 32000478 | More states than the interpreter, for a generated key with `retention`. The second was not examined | a known issue |
| unfiltered 32000879 | An index out of bounds in the kernel, also at a08ba34c, which gives unknown | a known issue |
| rules 31001645, 31001651; mutant 31001446 | A rule proves what the search leaves unknown: the order of serializable appends, or a generated key that is sent | fail; by reading, the first proof holds, and the others were not examined further |
| unfiltered 31000007, 31000141 | A search reaches the test's limit | fail |
| transitions 31002146 | The test did not expect a search that exceeds its budget | fixed in the test |

## The causes of those failures

The remaining seeds of the last table were examined at 2027cb46, and so were the failures of a run of that commit from seed 41,000,000.
No rule was unsound, and no proof was wrong.

| Seeds | Cause | State |
|---|---|---|
| unfiltered 32000879 | A variant of a slice gives each subscriber of a topic the fields that it adds to one. The kernel looked for such a field in the message of a continuation. The index was checked, and the last field was always out of bounds, so this could only give unknown | fixed |
| composed kernel 32000059, 32000478 | `retention` was a wrong guess. A generated value cannot equal a field of a root that has started. The kernel compared string fields, and the interpreter all fields | fixed in the interpreter |
| cuts 32000338 | The test's model broke the listed assumption that the provider keys of different services differ. A proof did not list it if the cut had removed every keyed call | the random models keep it; each proof of a `final_state` lists it |
| rules 31001645, 31001651 | The checker discards these proofs too, for the order of serializable appends. The test asked the rule alone | fixed in the test |
| mutants 31001446, 14000244 | A `let` binds `fresh()` in one branch and a field in the other. The search took that for a value read from a row, although no row holds it | fixed |
| mutant 41000296 | The variant for counters took `1 + 1` for an increment | fixed |
| mutant 41000814 | The variant with a `null` result makes a field that is compared with it nullable | a known issue, which gives unknown |
| abstractions 41000592 | In may, any stuck root violates a final state. The abstraction rightly omits a root that no count depends on | fixed in the test |
| constructs 41000243; unfiltered 42000124 | A proof of over 20,000 states keeps all its facts, here a `retry_window` whose premise is unknown. Without that fact it is proven | A proof of up to a million states now tries without each window. The second seed is proven by `check`, but still fails under the test's limits, where the solver proves it: a known issue |
| constructs 41000114 and five more | A proof omitted the facts of the consumer of its dead letters | fixed by 9c6abbf2 |
| unfiltered 31000141, 41000417; continuing subscriber 31000007, 41000027 | A search reaches a limit even with one input and no retry: 20 million states in the first three. In the first, a subscriber publishes to its own topic. Nothing is compared, and the check gives unknown | still fail |

## After the pooled searches

Three runs had two or three processes on a loaded machine, a timeout of 30 s, and 3.8 process-hours in all. Run 1 was of 2c00f6f3, from seed 71,000,000. Runs 2 and 3, from 72,000,000 and
73,000,000, followed the [confirmation of all marks](bug-pooled-search-marks-sends.md), and lack the later changes of the skips and of [pollers](bug-poller-as-peer-strands-row.md).
**No seed failed, but only five modes reached 2,000 seeds.** No timeout was examined.

| Mode | Runs | Seeds | Empty or skipped | Timeouts |
|---|---|---|---|---|
| composed: reductions with two faults; late acknowledgers | 2 | 2,000 each | 223; 101 | 0 |
| composed: mutants of long sagas, with equal marks | 2 | 2,000 | 0 | 0 |
| composed: findings replay | 2, 3 | 1,316 | 366 | 0 |
| composed: kernel and interpreter | 2, 3 | 806 | 212 | 0 |
| composed: absent facts | 2 | 451 | 121 | 0 |
| composed: reductions and the plain search, with equal marks | 2, 3 | 286 | 36 | 1 |
| composed: cuts | 1 | 277 | 16 | 1 |
| the kernel's transitions; partitioned leaves | 1 | 2,000; 755 | 596; 155 | 0; 2 |
| kernel; solver | 1, 3 | 511; 712 | 3; 0 | 1; 0 |
| symbolic values | 1 | 526 | 17 | 0 |
| pools: generated; random handlers | 1, 3 | 1,855; 1,728 | 0 | 3; 0 |
| atomic starts: optimistic; random handlers | 1 | 1,117; 392 | 0 | 0 |
| pollers: baseline; findings; each reduction alone | 1; 1, 3; 1 | 2,000; 340; 49 | 0 | 0 |
| reductions on random models | 1 | 45 | 0 | 1 |
| constructs: fixpoint; fewer facts; rules | 1, 3; 1; 1 | 560; 317; 270 | 0; 2; 2 | 2; 0; 0 |

After the change of pollers, the `invariants` of 728 random sagas were compared with the plain search, and one scenario of each check with the interpreter. No result differed.
Five scenarios exceeded the limits of both engines, as they did before it.
