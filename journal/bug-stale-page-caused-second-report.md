# A stale page caused a second report

- **Found by.** A review of the code, by a model.
- **Symptom.** A finished run that was not among a server's last 10,000 looked unfinished, and was executed again.
- **Cause.** Only the scrub compared older runs with the log.
- **Fix.** The end of a run adds a row to `run_index`, and a claim that finds one waits for a scrub. Two tables must now be stale together.
- **Cost.** One insert for each batch of ends, and one query for each claim. Together with [the check before a report is served](bug-served-report-had-no-count.md), a minimal run on PostgreSQL took 29.9, 26.1 and 21.5 ms, against 26.0, 22.6 and 17.8 (medians of 100, alternately, on a loaded machine).
- **Test.** `tests/service/test_unnoticed_losses.py`
