# Segments do not join

- **Found by:** an independent test of the checker, by a model.
- **Symptom:** A counterexample across operations gave the receiver a `null`, or two messages with one key, that the sender never sends.
- **Cause:** `constrain_sender` compared only fields that occur in a condition.
- **Fix:** Each `null` constrains the sender, and fields of one expression must agree or differ together.
- **Test:** `tests/bugs/false_alarms/segments_do_not_join`.
