# A repeated approval was confirmed and not saved

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A policy gave an approver a further tier. The second approval of a run got 200 with more changes, but the gate still failed.
- **Cause.** `save_approval` did nothing for a key that had a row.
- **Fix.** It appends each change that the row lacks, in one statement, so concurrent approvals lose none. The log ranks two versions of the row by
  the length of that list; otherwise a scrub would take the longer one for damage.
- **Cost.** One update for each approved change. During an upgrade, a server of 0.2.0 can restore the shorter row until it is upgraded.
- **Test.** `tests/service/test_repeated_approvals.py`
