# Unstarted job hides loss

- Found by an independent test of the checker, by a model.
- Symptom: `retention` or a second poller hid each job that its worker lost.
- Cause: The baseline let the row expire, or gave it to the other poller.
- Fix: One variant removes `retention` in a slice with a poller or continuation. Another gives a worker priority over a poller that selects the same rows.
- Cost: One more check of each slice to which the variant applies. The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/unstarted_job_hides_loss`.
