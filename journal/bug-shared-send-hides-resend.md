# A send that two jobs share hid a resend

- **Found by** a review of the speed changes, by a model, before any release. The label is model-labelled.
- **Symptom.** One handler pays or resends by a field. Each job moves the payout's row, and both then run one `publish` with a `fresh()` key. The double payout was wholly proven, in 12 of 48 variants. None of them had been proven just before.
- **Cause.** To save time, `resend` [stopped comparing](shared-forms.md) two copies of an operation if each has both sends, since those looked like two inputs of one job. But what makes two jobs is their statements on the row, not the send. The test by name also matched two forwarded copies of one callee.
- **Fix.** The copies must also have the same statements on that row's table, and neither may be forwarded.
- **Cost.** None was measurable on the company with flows: 115 s of CPU to plan it, with and without the fix, and the same verdicts.
- **Test.** `tests/bugs/dependencies/resend_variants/shared_send_of_two_jobs_bug.yaml`. A test in `tests/plan/test_forms.py` had pinned the exemption for a job that alone releases the claim, which also charges twice. It now expects the hazard.
