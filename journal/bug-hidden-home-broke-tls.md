# A hidden home directory broke TLS to PostgreSQL

- **Found by.** A comparison with the documentation of systemd and libpq, by a model.
- **Symptom.** Under `ProtectHome=true`, no server could connect to the replicated store, and its nodes created none of their 19 copies of tables, without a message.
- **Cause.** libpq fails if it may not look for a client certificate in the home directory. The repairer suppressed every error.
- **Fix.** Connections disable that certificate if the directory is inaccessible, the units use `ProtectHome=tmpfs`, and a step of the repair that fails three times is logged. From the same reading, and untested: etcd 3.4 gets `ETCD_UNSUPPORTED_ARCH` on ARM, and the manual names Aurora's setting.
- **Cost.** None.
- **Test.** `tests/store/test_hidden_home.py`
