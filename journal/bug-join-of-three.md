# A correct join of three messages is unknown

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** `shop.on_cleared/recoverability` is `unknown[lost-work]`.
- **Cause.** In the trace, which starts from a row that `initial` excludes, a peer applies the keyed call and crashes. The call of the input is then a repeat, and counts as lost. The code was not examined.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/false_alarms/join_of_three`.
