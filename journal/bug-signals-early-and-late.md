# Early and late signals were proven

**Found by** an independent test of workflows. The labels are model-labelled, and the tests are in `tests/constructs/cases`.

A signal is lowered to an insert that ignores a conflict, and a `wait` to a read that fails until the row exists. No check
took that for a send, or for a timer.

| How it showed | Fix | Test |
|---|---|---|
| A signal preceded the insert of a result, and the workflow ended without it | The lint `signal-before-write` follows the calls and publishes after the `wait` | `workflow_signal_before_write_bug` |
| The timer let a hold lapse, and the signal of its deposit changed nothing | The lint `late-signal` | `workflow_late_signal_bug` |
| A subscriber acknowledged an approval for which the workflow had no row yet | Early inputs are also checked with the workflow returning at its `wait` | `workflow_early_signal_bug` |
| A plain signal to a workflow that has not started is refused by Temporal | The assumption `kept-signals` | `test_construct_cases.py` |

**A new option.** No step could tell that its signal was late, so no correct design could have settled `late-signal`.
`signal` now has `as`. It is read from the row, so the repeat of a signal that was in time is in time too.

**The one exemption** is a request from outside that only signals, where the signal only stops work. Nothing is lost then.

**Cost.** Any other sender to a `wait` with a `timeout` needs that test.
