# Retry topic shares inbox

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** This faulty design was proven: a call with `reconciles` whose timeout is passed to a retry topic, if the handler then fills the inbox that the subscriber of that topic tests.
- **Cause.** `reconciles` is trusted, and no slice relates the inbox row of the first handler to the message that it sends.
- **Fix.** `dropped_retries.py` follows the steps that only a timeout reaches to each repeat of the call. Recoverability is unknown if a row that the attempt leaves stops all of them.
- **Cost.** No correct model of the tests, the independent tests or the examples gained a hazard, and no operation of the company of seed 4217.
- **Limit**, from the code. Only rows that the attempt writes itself are compared, not those of its callees.
- **Test.** `tests/bugs/lost_work/retry_topic_shares_inbox`.
