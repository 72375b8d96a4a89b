# A store that was restored after its first start could not be rebuilt

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** After its loss, the intact backup and the intact log refused each other.
- **Cause.** The store had two identities, and the log kept one. It also took its copy of the then empty store for complete.
- **Fix.** A checkpoint keeps every identity and puts them back. A further identity makes the server copy the store again.
- **Cost.** One copy of the store after such a restore.
- **Test.** `tests/service/test_operator_procedures.py`
