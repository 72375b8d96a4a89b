# A slow backup replaced a newer one

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** Two overlapping backups to one name both exited with 0. The older one remained, and the log that only the newer covered was deleted.
- **Cause.** The command tested for the file only at its start.
- **Fix.** It claims the name exclusively just before its rename. A hard link would be one step, but not every file system has those.
- **Cost.** A crash between the two steps leaves an empty file, which no restore accepts.
- **Test.** `tests/service/test_operator_procedures.py`
