# A count on each side of a distant threshold was proven

All labels are model-labelled.

- **Found by** an independent test, by a model, for upper limits. The other conditions were a known issue.
- **Symptom.** A bonus at the first and at the tenth ride kept `row.paid <= row.joined` proven.
- **Cause.** A further search let a stored counter skip to the value before its next literal, but tested only upper limits. Variants showed that it was
  narrower still. These were proven too: a write from an earlier read, which overwrote the skip; a threshold in a column, in a field, or behind a copy; two counters
  that approach each other; a test in the receiver of the counter. And a limit of that search ended in a proof.

| Option | Result |
|---|---|
| More literal targets for the skip | Rejected on paper: each further form of a threshold is another wrong proof |
| Let each distant comparison have either result | Rejected on paper: a bonus at the tenth ride alone is then paid twice |
| Require each comparison to take both results | Rejected on paper: with any initial value, two executions do that, and neither has both counts |
| A skip by a symbolic distance, which passes no literal of its column | **Chosen.** It needs no threshold, only the knowledge that one may be far |

`checker/tested_counters.py` follows each comparison back to the counters and constants behind it. Columns, sent fields and the results of reads by prefix can skip.
Beside symbolic amounts the distances multiplied the cases: `limit_of_amount_fix` ended at a limit after minutes. Such a column skips to just before each of its constants instead.
A skip omits the counts of the skipped inputs, which can break a correct condition, as when a stored counter guards `released <= held`. Three things limit that:

- A counter that one root can move by any amount does not skip.
- One whose thresholds the bounds reach skips only for upper limits, unless a step resets it.
- The counts of the moving write are added for the skipped inputs, in each condition that they can only help.

## A second independent test

A model then got six further variants proven (`distant_threshold_*` in `tests/intent/flows/regressions`).

| Variant | Cause | Fix |
|---|---|---|
| A negative or signed addend, or `total - fee` | The direction of a skip came from the spelling | It comes from the range of the added value, and is both if the types leave that open |
| A `delete` and an `insert` of the next value | Only updates skipped | Each write does |
| An amount that a test against the counter limits | It counted as one that can move the counter by any distance | Any test of an amount ends that |
| A row whose key has the counter, and a read of a literal key | No comparison names the threshold | The keys at one position of a target count as compared |

That test also had four correct handlers, whose bonus has one key, go from 1 to 4 s to 78 s or more, or to a limit. So the option that was rejected above is now a first search: if the conditions
hold whatever results the tests of those counters have, no skip is needed (`checker/free_tests.py`). The four take 0.1 to 2.1 s. A search with skips has at most 2,500 cases for each list.

## Counters without arithmetic

Further variants had a status that each ride advances, with a bonus at its first and its sixth value. All five were proven. So a list of three or more roots that is the first to
perform some write now gets one more root of each kind, until no new write appears (`checker/deeper_states.py`). If that goes on past six roots or the low limits, the answer is `low_bounds`.

| Option | Result |
|---|---|
| Require that each write is reached | Rejected on paper: a defensive or compensating write is often dead code |
| Confirm the marks of all writes, like those of sends | Built. The pooled search reaches dead compensations, so the exact one followed: 248 CPU-seconds in place of 22 for the 72 flows of three companies, and 3 proofs were lost |
| Take the marks of writes from the pooled search as they are | **Chosen.** 23.8 s with equal verdicts, in one run. What that search reaches, it has also checked |

**Left.** One write that shifts a row of flags advances without a new mark, and is still proven. An equation between counts that only a counter with a distant limit keeps true is `low_bounds`, until the bounds pass that limit.

**Tests.** `tests/intent/test_distant_thresholds.py` has seventeen forms, each faulty and repaired.
