# The migration stopped the running servers

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** With a million runs on PostgreSQL, the servers of 771f902 accepted no run for 99 and 108 s. With 250,000 on SQLite, the test was stopped after 4 minutes.
- **Cause.** One transaction locked the tables and then indexed every run, and was repeated with doubled timeouts.
- **Fix.** A server fills `run_index` afterwards, 500 runs at a time, and pauses for three times as long. A missing row changes no answer.
- **Measured,** once each on four shared cores. PostgreSQL: no gap above 3 s, and the new server was ready after 3 s. SQLite, twice: 15 and 14 s. The migration itself took 0.4 s there.
  By its code, the rest is the old server, which copies a table whenever its columns change.
- **Rolling upgrades under load,** with `tests.promises.upgrade` on SQLite and on the replicated store: from 0.2.0, no promise was broken. From 771f902, no run was lost, but in each upgrade one report
  had two forms. In a repetition that kept both, the old server had served the section `rollout`, which later servers omit from a report. Moving that section out of the stored pages would hide it from the gate of
  0.2.0's servers, which would then pass an unsafe rollout, so it stays.
- **Cost.** Until the batches end, a stale page can hide an old run from a listing without notice, as it could before the upgrade.
- **Test.** `tests/service/test_upgrades.py`
