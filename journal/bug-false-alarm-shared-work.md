# Two inputs that did the same work were disproven

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** A redirect and a webhook each capture under one key and mark the order as paid. Both were disproven, by a trace in which the order becomes paid.
- **Cause.** A total omits a repeat and a write that changes nothing, and the serial baseline never divides the work between two inputs.
- **Fix.** `lost-work` is closed for an operation whose attempts all take one path, as the one that returns has executed every step. The engines are unchanged. A peer that writes another value to one of its columns prevents that, so a handler that clears the dirty mark of another is still reported.
- **Measured.** Of 120 such obligations in the tests and the tester's models, four changed: the three of this bug, and `probe_progress_status_fix`, from disproven to proven.
- **Reads.** An operation that reads had no fixed path, so the symmetric join and the redirect that first tests the status remained false alarms. Counting a peer's work needs the row or key in each label, in all three engines. Monitoring the peer too would rest the proof on its retries, and let its `abandoned` excuse a loss. Neither was built. `semantics/losses/shared_work.py` instead enumerates the values that the conditions distinguish, and compares the reached work before and after each write of the table. Work that a write removes must dominate that write, so the attempt that returns omits only work that is done. A write may add one step, and only in a join whose sides both read after their commits, because faulty joins can owe their finding to the same definition. Such a join also handles an early input, even through a `bookkeeping` row.
- **Open.** With two joined steps, a duplicate of a settled input can crash between them, and only the peer's retry finishes the work. That needs a dependency on the peer's recoverability.
- **Test.** `false_alarm_shared_work` in `tests/bugs/false_alarms`, and `false_alarm_shared_work_after_read`.
