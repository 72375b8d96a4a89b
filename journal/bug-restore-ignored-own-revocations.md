# A restore ignored the revocations in its own log

- **Found by.** An independent test of the operator's procedures, by a model.
- **Symptom.** An operator stopped the servers, revoked a token from a workstation, and restored an earlier backup from there. The token worked again.
- **Cause.** Only the store and the log of `admin` had the revocation. A restore read only the servers' logs, and those only with `--discard-later-writes`.
- **Fix.** Every restore repeats the revocations that its own log has under an identity of the backup. A staging copy has another identity, so its revocations stay its own.
  A plain restore also inserts a revoked token that the backup lacks, since a server's log would add it as valid.
- **What remains.** A restore with another log, or an empty store that the servers fill: none of the disks involved has the revocation. That is an expected failure in `tests/service/test_remaining_losses.py`.
- **Cost.** A restore reads one checkpoint more.
- **Test.** `tests/service/test_returning_writes.py`
