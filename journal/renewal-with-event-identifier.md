# A renewal under the key of its subscription was proven

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** If the identity was an `event_id` or a `request_id`, only the first renewal was charged, and only the first top-up of a card was credited.
- **Cause.** Inputs that differ only in the identifier of their message were taken to report one event.
- **Fix.** `recurring_payments.py` reports a literal or stored amount under such a key, unless a record under that key shows that it is due once. It runs in the planner, since a reduced slice lacks the literals sent to a callee. An increment of a request behind a coarse inbox is owed.
- **Option not taken.** The same rule for the increments of subscribers takes the proof of `once_for_each_order_fix`. A call without an amount stays proven, as one that ensures an account.
- **Test.** `tests/bugs/lost_work/coarse_key_like_claim`. The earlier code proves the new faulty models.
