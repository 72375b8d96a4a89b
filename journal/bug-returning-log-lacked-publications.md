# A log that returned after an accepted loss did not bring its publications back

- **Found by.** A review of the acknowledgement log, by a model.
- **Symptom.** The log's runs and tokens returned, but the head kept the files of the backup. Pull requests were checked against them until somebody published again.
- **Cause.** A head is one row, and the merge keeps the higher version, which after `accept-loss` is the store's. The rows of the publications did return, with their runs and files, and nothing used them.
- **Wrong guess.** That no fix exists, because later publications were decided without the lost ones. That rules out restoring the head, but not publishing the files again.
- **Fix.** After a repair of a store with an accepted loss, a server replays the last publication of each component, if that precedes the loss and `components` lacks it.
  A replay takes the path of any publication, so an invalid or unapproved one is pending. It has the scope of the project only if every token that the publisher can have used had it.
  - Its idempotency key names the lost version, and its save requires the head's version, so concurrent servers replay once.
  - It has no commit and does not count as a later publication. Otherwise a second returning log, with a later commit, would lose to the replay of the first.
  - Differing files alone do not show a loss, since the owners in a policy make other publications erase copies. `published_at` must also precede the publication's run.
- **What remains.** The files of a pending publication are in no run, only in the lost row of the project, so it is not replayed. That is an expected failure in `tests/service/test_remaining_losses.py`.
  A server clock that is behind by more than the time between two publications of a component also hides the later one.
- **Cost.** None without an accepted loss. After one, each start and each repair examines the components that were not published since.
- **Test.** `tests/service/test_returning_writes.py`
