# A reply that overtakes a poller's write

- **Found by** faulty designs that a model wrote to test the fix of early inputs.
- **Symptom.** A poller calls the carrier and then stores `sent`. A reply that needs `sent` was proven recoverable.
- **Cause.** No input was paired with a poller's.
- **Fix.** The query also runs with each poller that writes after a send as a request, without its updates before that send. Those stay out so that marking the row first remains proven. No execution replays, so the answer is unknown.
- **Test.** `tests/bugs/scenarios/early_reply_to_poller`.
