# A move to PostgreSQL dropped the writes after the backup

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** With the default log directory, a publication was gone and a revoked token worked, while `data_lost` was 0.
- **Cause.** The default directory depends on the URL, and nothing in the restored store named the old one.
- **Fix.** [The rule](which-store-a-server-may-serve.md). The backup names each log, and a server merges those on its machine before it answers. It then copies the store into its own.
- **Cost.** The restored store waits for logs on other machines.
- **Test.** `tests/service/test_operator_procedures.py`
