# A deferred write was not compared with its test

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** Eight ordinary designs were proven. In one, checkout tests a status and sends a charge command, and only the reply sets the status.
- **Cause.** The hazard followed one publish or insert to a direct consumer, and knew only columns that a `read` had tested.
- **Fix.** `plan/hazards/chains.py` follows an input through publishes, calls and polled rows, with its keys. `preconditions.py` gives the condition under which a step runs, so a claim counts only if it stops the second input. `deferred_writes.py` judges five races on these.
- **Options.** A search of the whole chain needs slices with several services, which no engine has.
- **Wrong guesses.** Following every path did not finish in 500 s on the generated company, whose topics form a cycle of about 125 operations. Joining the paths to one operation, and following only those that carry the key, still took about 20 s. Only steps that feed a path are analyzed now. If more than 32 operations lie on the paths to a writer, `return_paths.py` limits the paths to three sends or else the shortest, so there a race on a longer path is missed if a shorter one exists.
- **Cost.** With the hazards on projections and misses, about 30 of the 2,800 operations of the generated company (seed 1) get an unknown `race_freedom`, mostly through messages that return by shared topics. Building all its contexts took 8 to 12 s of processor time in place of 3 s, and those that an edit of one service invalidates a median of 0.4 to 0.5 s in place of 0.1 s, on a loaded machine. Reading the senders' profiles at first made an edit of one service invalidate a median of 34 contexts, in place of 6. With `Relations.feeders` it is 8.
- **Test.** `tests/bugs/races/deferred_write_missed`: nine models of the independent test, and further bugs and correct designs.
- **Open false alarm.** `refund_through_other_external_fix` stays unknown. Accepting a call of the payer's service under the payment's key would prove it, but also `notice_through_other_external_bug`, which differs only in the name of that external. So no analysis of the steps can be right for both. The reason now names the edit: model the refund as a call of the same external.
