# Further reordered copies

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** A job stored an older price, a delta was applied on top of a total that included it, a suspension followed the activation, and a count that was set after its send erased a decrement. Every obligation was proven.
- **Cause.** `published_copies.py` followed no pollers, ignored increments, and needed equal literals in the source and the copy. No pattern had a write after a send.
- **Fix.** It follows jobs, compares a total with the increments of its source, and accepts any literals. `pending_statuses.py` counts a total whose send leads to an increment, and two subscribers whose callee stores their statuses.
- **Test.** `tests/bugs/races/reordered_copy_further_variants`, `tests/bugs/races/suspension_overtakes_activation` and `tests/bugs/races/counter_set_after_send`.
