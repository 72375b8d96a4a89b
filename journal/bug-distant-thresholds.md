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

**Left.** An equation between counts that only a counter with a distant limit keeps true is `low_bounds`, until the bounds pass that limit.

**Tests.** `tests/intent/test_distant_thresholds.py` has fourteen forms, each faulty and repaired.
