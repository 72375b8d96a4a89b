# A row that enables a peer

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A race was proven absent if the peer first needed a row that a setup input inserts. So was `result_replay` where two guarded updates of peers change the returned column.
- **Cause.** A table counted as an inbox, and stayed empty in the later rows, by the statements of the checked operation alone.
- **Fix.** The statements of peers count too, except deletes and updates without `as`, such as the clean-up of an inbox. Counting guarded updates too made four correct sweepers unknown, and cost a staged handler its proof by rule. A column that is returned or sent is planned like a guard instead.
- **Test.** `tests/bugs/scenarios/setup_row_of_peer`.
