# The long run after a publication was omitted

- **Found by.** An independent test of the service, by a model.
- **Symptom.** No long run followed the second head of a day with over 256 overdue checks, or a
  publication that shared the execution of its pull request.
- **Cause.** All such heads had one idempotency key, and only the executing run was tested for being
  a publication.
- **Fix.** Every run that ends with the outcome is tested. Without a list of overdue checks, the key
  has the project and the hour. The long run is still submitted after the transaction that ends the
  run, so a crash in between loses it until the next publication.
- **Test.** `tests/service/test_interrupted_work.py`
