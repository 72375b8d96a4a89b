# A call before the change of its status

- **Found by.** Independent tests of the verdicts, by models.
- **Symptom.** A charge after an expiry, and a shipment after a cancellation, were proven free of races.
- **Cause.** A late claim needs work of the rival on the same target, or before its own write.
- **Fix.** `plan/hazards/late_transitions.py`. Two neighbors stay proven, as a serial order has the same result: a test and a call without any later write, and a charge without a test before an update that misses. `required` on that update finds the second.
- **Test.** `tests/bugs/races/late_transition`.

## Further variants

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** Nine variants were proven: the work or the write in a callee, a deleted job, a claim that the cancellation ignores, no test before the call, a shipment whose status only a later event sets, and three sagas that drop the reply after a timeout or a cancellation.
- **Cause.** The analysis needed the test, the call and the write in one handler. "A serial order has the same result" was a wrong reason to leave the neighbors: their result is wrong in that order too.
- **Fix.** `status_conflicts.py` finds the pairs of writes, whatever operation has them. `late_transitions.py` finds irreversible work before the first of a pair, through callees and replies.
- **Options.** Counting every rival that accepts the claimed status made three correct models unknown, such as `probe_resume_by_status_fix`, in which a running job may be cancelled. So a rival that accepts both the free and the claimed status, and does nothing else, is exempt. Taking the handler of a miss from the conditions of the steps alone lost a compensation: they equate the read before the call with the write after it.
- **A regression.** An independent test of the fix, by a model, found that "confirm on success, release on a decline" was unknown. A rival to which only the holder of the result sends is now exempt.
- **Variants.** Of nine further faulty variants for this and the neighboring guards, five were still proven: a timer message, work in a callee of the worker, a miss in a callee, two amounts in one message, and an amount that a subscriber asks for. Each is now found, but other variants are likely to remain.
- **Cost.** With the guards on skews, copies, misses and replies, 69 operations of the generated company (seed 4217) have a failing hazard of `race_freedom`, in place of 48.
- **A false alarm of both rounds.** A reaper that only requeues a job counted as a rival, so the common pair of a worker and a reaper was unknown. It is exempt unless another operation can cancel the requeued job.
- **Test.** `tests/bugs/races/late_transition`, `late_reply_dropped`.
