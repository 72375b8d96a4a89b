# A closed rejection was reported again

- **Found by** an independent test of the verdicts, by a model, and by `tests/differential/test_solver.py`.
- **Symptom.** A request that commits its inbox row and rejects was unknown by `fault`, with a `ReplayError`. The differential test reported a false proof of the solver.
- **Cause.** Rejections had become the part `refusals` of a finding. The interpreter and the solver closed them by that key, and the kernel still by the key of the operation, so it found the closed violation again.
- **Fix.** `closed_label_violations` has one more entry, for rejections, which `is_label_closed` computes as for any label.
- **Wrong guess.** The solver was suspected first. Its proof was right.
- **Test.** `tests/bugs/lost_work/rejection_finding_crashes`.
