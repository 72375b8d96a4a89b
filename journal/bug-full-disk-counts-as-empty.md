# A full disk counted as empty or damaged in a cold start

- **Found by** an independent test under load, by a model, as a lead.
- **Symptom.** A has the newest disk, which refuses writes. B has an old one, and C lags. B and C
  started the store, although only A had the latest confirmed commits.
- **Cause.** PostgreSQL writes during the inspection. Each failure of it, or of a start, was
  attributed to the data.
- **Fix.** Such a failure counts only if PostgreSQL's account can then write 32 MiB. Otherwise the
  node waits for space, and inspects again. It also removes the files of etcd before the inspection.
- **Cost.** A cold start waits for a node whose disk is too full for the inspection, as it does for a
  node that is down. That disk may be the newest, and nothing else can tell.
- **Test.** `test_newest_disk_does_not_count_as_empty_while_it_refuses_writes` in
  `tests/store/test_interrupted_cold_start.py`. It uses `RLIMIT_FSIZE`, which needs no mount.
