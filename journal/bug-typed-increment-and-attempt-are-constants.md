# `+1` and `attempt` load as constants

- **Found by.** An independent test of model files as users type them, by a model, as a lead.
- **Symptom.** `set: {count: +1}` assigned 1, and `key: [input.order_id, attempt]` was one key for all attempts. Both steps are then idempotent,
  although the code that the user describes counts or charges twice.
- **Cause.** An integer may have a sign, and a bare word is a literal. The list of words for generated values had none for the number of an attempt.
- **Fix.** Both are errors, with a hint for each meaning. `-1` stays a literal, as it has no other spelling, and so does `retry`, a usual prefix of a key.
- **Test.** The cases with `attempt`, `retryCount` and `+1` in `tests/model/test_validation.py`
