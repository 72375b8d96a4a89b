# Three losses were found only in their first form

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A retry after a transient outcome met its own mark; a compensating publish credited a debit that was never applied; the second line with one item was not reserved.
- **Cause.** The patterns covered only a timeout, a compensating call, and an increment of a row with the whole identity.
- **Fix.** `dropped_retries.py` follows transient outcomes, `compensations.py` the subscribers of a publish, and `loop_sends.py` two elements that send one identity.
- **Test.** `retry_topic_shares_inbox`, `compensation_by_message` and `loop_same_item_twice` in `tests/bugs/lost_work`. The earlier code proves the new faulty models.
