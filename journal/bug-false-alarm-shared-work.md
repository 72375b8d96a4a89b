# Two inputs that did the same work were disproven

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A redirect and a webhook each capture under one key and mark the order as paid. Both were disproven, by a trace in which the order becomes paid.
- **Cause.** A total omits a repeat and a write that changes nothing, and the serial baseline never divides the work between two inputs.
- **Fix.** `lost-work` is closed for an operation whose attempts all take one path, as the one that returns has executed every step. The engines are unchanged. A peer that writes another value to one of its columns prevents that, so a handler that clears the dirty mark of another is still reported.
- **Measured.** Of 120 such obligations in the tests and the models of the independent test, four changed: the three of this bug, and `probe_progress_status_fix`, from disproven to proven.
- **Reads.** An operation that reads had no fixed path, so the symmetric join and the redirect that first tests the status remained false alarms. Counting a peer's work needs the row or key in each label, in all three engines. Monitoring the peer too would rest the proof on its retries, and let its `abandoned` excuse a loss. Neither was built. `semantics/losses/shared_work.py` instead enumerates the values that the conditions distinguish, and compares the reached work before and after each write of the table. Work that a write removes must dominate that write, so the attempt that returns omits only work that is done. A write may add steps only in a join whose sides both read after their commits, because faulty joins can owe their finding to the same definition. Such a join also handles an early input, even through a `bookkeeping` row.
- **Several steps.** At first a join could have one step, since a duplicate of a settled input can crash between two. But that input returned without the work only if the peer committed after its read. The peer then sees both sides and owes all steps, and its own recoverability reports a drop.
- **Cross-check.** Of 428 valid random mutants of a join and of a completion mark, over 100 became proven throughout. A model read each of these, and found none that loses work.
- **Limit.** An operation with two reads, a lock or a handler for faults has no fixed path, and can still get this false alarm.
- **Test.** `false_alarm_shared_work` in `tests/bugs/false_alarms`, and `false_alarm_shared_work_after_read`.
