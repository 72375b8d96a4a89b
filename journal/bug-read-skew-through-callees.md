# Read skew through callees

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** A statement counts a transferred amount twice. Every obligation was proven.

**Cause.** The analysis of skews does not follow the results of callees.

**Test.** `tests/bugs/races/read_skew_through_callees`.

**Fix.** None has been attempted. The faulty models are strict expected failures.
