# Api equalities

- **Found by.** An independent test of the service, by a model.
- **Symptom.** A submission's key was accepted for a publication, and equal files in other pages
  were executed again.
- **Cause.** Each route looked in its own table, and the content digest hashed the client's pages.
- **Fix.** Both tables are consulted, and a manifest is split canonically. On PostgreSQL, two
  concurrent requests with one key on different routes can still both succeed. Two more equalities
  were wrong: runs with different bases shared one execution and its skipped checks, and
  `--no-cache` found the stored result of a partitioned search. The job key now has the base, and
  the search's key that of its check.
- **Cost.** The pages of each plain submission are built again.
- **Test.** `tests/service/test_api.py`, `tests/service/test_projects.py`,
  `tests/service/test_leases.py`, `tests/cluster/test_scheduler.py`
