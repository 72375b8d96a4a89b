# A resend by a timer, a request or a dispatcher

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A payout was sent again under a new key and paid twice, and `idempotency` was proven. So was a second tender of one load.
- **Cause.** `resends.py` knew one shape: a poller with `expired()` that the first write feeds. It took every value of a read to equal any key. Three earlier fixes had each added a shape.
- **Fix.** `attempts.py` traces values through sends, polled rows, cells and results, and two keys are equal only if the trace shows it. `successors.py` lists the operations that the state of a row enables, in sequence. Each of their sends is compared with the first, unless it follows a reply. `repeated_work.py` collects the keys of the whole path, so an adapter's inbox or a job table counts.
- **Test.** `tests/bugs/dependencies/resend_variants`. Of its first 24 faulty models, the earlier code proved 21. Two rounds of model-written variants then had 5 and 4 faulty designs proven by the draft of the fix: identities of other names, a request that records its operator, a status query from another service, a timer from outside the model, nine subscribers, an amount that is asked for again, and a row for each attempt. All are tests.
- **Changed expectation.** One case in `tests/plan/test_routes.py` called a sweeper's second booking, without any literal, other work.
- **A false alarm.** A send after a call counted as its fallback although `on_timeout` always ends the attempt: `timeout_returns_fix.yaml`.
- **Cost.** In the generated company of seed 4217, 3 of 2,600 operations get this hazard. The analysis takes about 1.2 CPU-seconds there, and no service reads over 50 others for it. Two events without a literal, whose subscriber mails or counts each, can be unknown until they get one.

## Options that failed

| Option | Result in the generated company |
|---|---|
| Follow every publish | No result in 200 s: the closure of a busy topic is most of the model. |
| Count an operation as timed for all its tables, with few local filters | 34 s under the profiler for 22 services, with 7 false alarms. A takeover of a claim tests `expired()` for one table only. |
| Let a successor resend after any write of its row | 9 operations instead of 3. It must now test what the first write stored. |
| Let any successor that stores a literal also store fields | 12 s instead of 1, and 7 operations. Only one with a single update may. |

## Open

After the first row of that table, a *broadcast* is followed only for a fallback or a timed resend, and for one hop. `button_on_shared_broadcast_bug.yaml` is the expected failure.

A resend to another external has the steps of a refund or an alert through that external, so it is out of scope.
