# An unrelated subscriber took the only selector of a topic

- **Found by** an independent test of the lints, by a model.
- **Symptom.** A handler that chooses its job by `kind` raced with a request, and charged twice. It was proven if a subscriber of a service with an earlier name branched on another field, or if a poller sent `kind` from a column.
- **Cause.** The [split form](written-forms.md#a-field-in-place-of-messages) had one selector for each channel, and dropped it unless each sender gave a literal.
- **Fix.** No selector is dropped (`planner/selected_channels.py`). A subscriber whose topic cannot take it gets a topic of its own, without publishers. A request is split anyway, and the calls without a literal are removed from that form.
- **Jobs that meet elsewhere** are split too now, after the others. Their slices get only the comparisons of serial runs, since a search for each job of each wide handler is the costliest part of a company. That closes four of the five open models of `merge_jobs_behind_audit`, and costs 7 of 8,080 proofs of the company with flows.
- **Measured.** The rewrite `merge_jobs_beside_other_selector` proved 11 of 183 faulty models before, and 2 after the first of these changes.
- **Limit.** A fault that needs both the displaced selector and a publisher is found only in the declared model. A relay from the topic to its copy would close that, and was not built.
- **Tests.** `tests/bugs/races/selector_of_other_subscriber`, `tests/bugs/test_design_rewrites.py`.
