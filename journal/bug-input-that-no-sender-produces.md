# Counterexamples with an input that no sender produces, or with a harmless refresh

All labels are model-labelled.

- **Found by** a review of public bug reports, by a model, and by variants of its finding.
- **Symptom.** A subscriber was disproven by a negative amount, or by a transfer to the same account, which its only publisher rejects. A handler that sends the newest
  status under a row lock was disproven, since its retry sends a newer one.
- **Cause.** The summary of a send had its literals, but not the tests that precede it. The second call is work by the definition, and only a hint said that it may be harmless.
- **Fix.** A summary has the guards of the send on the values that it copies. A trace with an input that fails the guards of every sender gives unknown, unless the channel is `open`.
  The search is first repeated with only inputs that pass, so a real fault stays disproven. A second refresh of a copy under a lock gives unknown too.
- **Not needed.** A request and a webhook that both set `paid` were already unknown.
- **Left.** A guard is followed through at most three relays, and not through a stored row.
- **Tests.** `tests/bugs/false_alarms/input_that_no_sender_produces` and `refreshed_copy`.
