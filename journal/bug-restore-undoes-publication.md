# A restore undoes a publication

- **Found by.** An independent test of the operator's tools, by a model.
- **Symptom.** A publication that a server confirmed during a restore into PostgreSQL left the head.
- **Cause.** The restore tested for runs once, without a lock, and then replaced the row of the project.
  A pending publication has no run, so one from before the restore was replaced too.
- **Fix.** A restore locks its tables against writers, and refuses a store that has projects.
- **Cost.** Servers refuse submissions, with a hint, while a restore runs.
- **Test.** `test_restore_replaces_no_publication` in `tests/service/test_storage.py`
