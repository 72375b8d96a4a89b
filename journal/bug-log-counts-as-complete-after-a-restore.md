# A log counted as complete although it lacked the rows of a restore

**Found by** the full CI: `test_move_with_the_default_log_directory_keeps_the_later_writes` failed once in four runs, and then in 8 of 58 runs with 16 at a time.

**How it showed.** A server started on an empty PostgreSQL, and `admin restore` filled that store. `retrycheck_log_complete` was 1, so the test deleted the backup and the old log, and emptied the store.
The server then answered `data_lost` for the records that the backup had covered. An operator who trusts the metric has one copy fewer than promised.

**Causes.** There were three.

1. The metric was a flag that each pass over the segments set. A restore voids the log's copy of the store, but the flag stayed 1 until the next pass, up to half a second later. All eight failures were of this kind: their logs have no "copying the store".
2. A pass reads the state of the store, and waits for its files before it decides whether a copy is needed. If the restore ended meanwhile, the pass saw the empty store, needed no copy, and recorded one as finished.
   No later pass then copied the restored rows. I found this one by reading, while I looked for the first.
3. Servers that share a directory take the later copy from its checkpoint. One that had not yet seen the restore could write its old copy there. An independent review of the first fix found that.

**Fix.** The metric is computed from the checkpoint's copy. A copy is recorded or adopted only if its state has every identity that the checkpoint has, and a restore into a running store adds an identity.

**Wrong guesses.** I first suspected the replay of publications and the marking of stalled hosts, which were the latest changes. My first test of the second cause passed without its fix, because the restore ended in the pause between two passes.

**Test.** The case "slow deletions" of that test delays each pass by 3 s, and fails with the first fix alone. The case "earlier checkpoint" shows the third cause.

**Cost.** None measured: the change adds one comparison of two small sets to a copy.
