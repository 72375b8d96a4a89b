# A result never equalled a number

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** The steps behind a comparison of a stored price with an amount were proven without being reached.
- **Cause.** A member of a result was always a string.
- **Fix.** In the variant of outside results, a member that is stored in an `int` column can be a new `int` field. A poller has no fields of its own, and gets an integer that it names.
- **Test.** `tests/bugs/scenarios/int_result_never_equal`.
