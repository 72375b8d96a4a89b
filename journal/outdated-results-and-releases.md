# Outdated results and releases

- **Found by.** An independent test of the verdicts, by a model. The designs are model-labelled.
- **Symptom.** The reply for an old value stored its result, inserted an approval, or deleted an edited row or the next owner's lock. Every obligation was proven.
- **Cause.** `outdated_replies.py` counted only an update to a literal.
- **Fix.** It counts those writes too. A result counts only if a second input of the sender can produce another, which keeps the proof of `second_read_in_confirmation_fix`.
- **Test.** `tests/bugs/races/outdated_reply_further_variants` and `tests/bugs/races/reply_deletes_next_lock`.
