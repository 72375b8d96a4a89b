# A served report could change if its record was in doubt

- **Found by.** A review of the code, by a model.
- **Symptom.** A server died between the commit of a report and its mark, another served the report, and the store lost the commit before the next check.
- **Cause.** No log knew that the record had committed. A power loss that drops such a record was suspected too, but the first scrub finds the gap and copies the store; that now has a test.
- **Fix.** Before it serves a run that another server has just ended, a server saves the counts and reads the run again. Reading the counts in each transaction was rejected, since every request would pay for it.
- **Cost.** One check, which concurrent requests share, for the first read of such a run: 47, 25 and 21 ms against 7, 7 and 5 (medians of 100, alternately, on PostgreSQL on a loaded machine).
- **Test.** `tests/service/test_log_disks.py`
