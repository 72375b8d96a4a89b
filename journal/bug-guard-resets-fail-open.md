# The limits on resets of a guard failed open

- **Found by.** A review of the limits, by a model.
- **Symptom.** 15 unrelated `if` steps turned 7 of 19 faulty designs with a reset into proofs. So did 13 harmless peers for one more.
- **Cause.** A wide slice searched no estimated sequence and no retry, and any slice dropped those beyond 12 without a trace.
- **Fix.** A wide slice searches 6 estimates, and retries unless all its effects share one commit. An omitted estimate turns a proof by search into unknown. Rules prove nearly all wide handlers of the generated company, and are not affected.
- **Test.** `tests/semantics/test_guard_resets.py`: `test_reset_is_found_in_a_wide_operation` and `test_estimate_beyond_the_limit_gives_unknown`.
