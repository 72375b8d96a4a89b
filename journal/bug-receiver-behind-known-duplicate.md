# Bug: a known duplicate or hazard hid new work

- **Found by** an independent test of the gate, by a model, and by a second reading of the gate's code.
- **How it showed.** A publisher had a known `duplicate-work`, as its identity was `fresh()`. A new subscriber that charged by that identity was
  proven, and the gate exited 0. So did a key that moved to a `fresh()` value of a message with a stable identity, and a second key with a field
  that a known `excludes-null` names.
- **Causes.** The receiver's checks take two identities for two inputs, and the sender has its finding with or without a receiver. A hazard has
  no execution, so no steps were listed for it.
- **Fix.** `exposed_steps.py` follows the fields in which the duplicate can differ through topics, callees and polled tables. The report lists the
  work that they reach, with the protections that read none of them, and the gate compares these lists. A hazard has the number of its steps.
- **Options.** A dependency of each receiver on its senders' idempotency would turn one finding into unknowns along every route. Listing the steps
  in the sender's finding would make its part of the report depend on other services. A search of the whole report by the comparison would
  download it for each pull request. The list is therefore in the report's first chunk, and is computed in each run.
- **Limits.** An accepted duplicate covers all receivers, as docs/reports.md says of a topic. A new step behind an inbox on a stable field is
  reported too. An edit behind a hazard that keeps the number of steps is not.
- **Tests.** tests/report/test_edits_across_steps.py.
