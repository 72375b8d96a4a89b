# Cuts that most edits repeat

On the second independent company, three `once_per` goals each try four cuts of about 450 operations. They read so many services that most edits decide them again, and so does the undo.
That took 5.3 CPU-seconds of nearly every edit, half of it to abstract the same operations again.

The abstracted operations are now kept with the subjects that they have read (`RunView.find_rewrite`). The reachable steps and the digest of an operation are memoized by identity. Such an edit now spends 1.45 s there, in single runs on a loaded machine.
The cuts themselves still run again. To avoid that, a decision would have to record its reads by operation, as the lints do.
