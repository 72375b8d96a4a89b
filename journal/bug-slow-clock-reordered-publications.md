# A slow clock reordered publications

- **Found by.** An independent test of the service, by a model.
- **Symptom.** With one server's clock an hour behind, an older commit replaced a newer head, and the newest commit was refused.
  Without any fault, two commits of one second were taken in the order of their publication.
- **Cause.** Each server capped the commit time at its own clock, so that a commit from the future would block no later one.
- **Fix.** The time is stored as it was sent. The last commit's time is ignored only if it is more than a day ahead of the store's clock, and the new one's is not.
  A commit of the same second is refused unless it shows the last one as an ancestor.
  Capping at the store's clock was rejected: it only moves the fault to that clock, which on SQLite is the server's.
- **What remains.** A publication without a commit makes no claim about its order. [Only its files](bug-replaced-files-without-a-commit.md) can show that it is an earlier one.
- **Cost.** After a commit whose clock was ahead by under a day, a shallow clone that lacks it as an ancestor is refused until that time.
- **Test.** `tests/service/test_publication_order.py`
