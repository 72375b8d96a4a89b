# A job is published before a rejection

- **Found by.** An independent test of variants of earlier finds, by a model. The designs are model-labelled.
- **Symptom.** A request was rejected, a subscriber started its machine all the same, and `recoverability` was proven.
- **Cause.** The publish was `bookkeeping`, and its subscriber was no continuation, so no check saw that work.
- **Fix.** `rejected_jobs.py` makes it unknown if the message leads to an irreversible external call that tests nothing of another operation.
- **Test.** `tests/bugs/lost_work/rejected_job_message`.
