# Retry topic shares inbox

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a call with `reconciles` whose timeout is passed to a retry topic, if the handler then fills the inbox that the subscriber of that topic tests.
- **Cause.** `reconciles` is trusted, and no slice relates the inbox row of the first handler to the message that it sends.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/lost_work/retry_topic_shares_inbox`.
