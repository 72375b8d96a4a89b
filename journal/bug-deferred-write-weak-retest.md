# Protections that only looked like ones

- **Found by** writing further faulty designs against the hazards on deferred writes and projections, by a model.
- **Symptom.** These were proven: a job whose `where` admits the status that a rival or a first input has stored; a job table that is marked `bookkeeping`; a second subscriber of the message that debits; a claim that the chain releases before its write; a rival that ignores a held amount; and a projection under `for_update` on an absent row, under a lock after a snapshot of MySQL, or with a longer key.
- **Cause.** Any test of the column counted as a repeated test, and any lock on the row as held.
- **Fix.** The condition of the later write is evaluated with the rival's value. The other shapes are added to the hazards.
- **Also.** Chained `let` bindings made the conversion of a condition exponential, and a `match` of 150 cases exhausted the stack. A condition now expands to 200 nodes, and the rest is opaque.
- **Test.** `tests/bugs/races/deferred_write_weak_retest`, `tests/plan/test_deferred_writes.py`.
