# A stale page caused a second report

- **Found by.** A review of the code, by a model.
- **Symptom.** A finished run that was not among a server's last 10,000 looked unfinished, and was executed again.
- **Cause.** Only the scrub compared older runs with the log.
- **Fix.** The end of a run adds a row to `run_index`, and a claim that finds one waits for a scrub. Two tables must now be stale together.
- **Cost.** One insert for each batch of ends, and one query for each claim.
- **Test.** `tests/service/test_unnoticed_losses.py`
