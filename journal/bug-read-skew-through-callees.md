# Read skew through callees

**Found by** an independent test of verdicts, by a model. Its designs are model-labelled.

**Symptom.** A statement counts a transferred amount twice. Every obligation was proven.

**Cause.** The analysis of skews skipped an operation with fewer than two reads of its own.

**Test.** `tests/bugs/races/read_skew_through_callees`.

**Fix.** Its precheck for two reads also counts calls of operations. The rest of the analysis followed their results already.
