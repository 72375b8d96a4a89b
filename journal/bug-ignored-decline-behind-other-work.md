# A stored or sent decline counted as tested

- **Found by** independent tests of the verdicts, by models. Three of the designs were known expected failures.
- **Symptom.** These were proven: a shipment beside a recorded decline, a write of `paid` after one, a subscriber that ignores the outcome in its message, a caller that ignores a status which the callee read back from a row, and a shipment before a test that only guards a later email.
- **Cause.** Two definitions, one for an operation and one for its callers, each exempted the whole operation once any step stored, sent or tested the outcome.
- **Fix.** The lint `ignored-decline` replaces both. `lints/failure_paths.py` follows the failure and each success through bindings and rows that are read back, and the lint follows it into callers, subscribers, callees and pollers. Each step that runs after both, and neither uses nor tests the failure, is a hazard.
- **Cost.** One correct labelled model needs `reconciles`: it inserts a row for every outcome.
- **Tests.** `tests/bugs/lost_work/untested_failed_outcome`, `tests/bugs/dependencies/callee_ignores_decline`.
