# A check crashed on two subscribers that inspect a result

- **Found by** the long modes on 47471ea: seed 14000299 of `test_mutants.py`, and 14000690 of `test_unfiltered_models.py`.
- **Symptom.** An unknown by `fault`, with a `KeyError`.
- **Cause.** A variant turns the result of a call into a field of its operation's input. The other subscribers of the topic, which get the same
  message, lacked that field.
- **Fix.** It uses `add_input_fields`, as the other variants do, but not for continuations, whose fields come from a publish. The first attempt
  included them, and crashed the kernel on `beside_continuation.yaml`.
- **Test.** `tests/bugs/no_answer/result_field_of_one_subscriber`.
