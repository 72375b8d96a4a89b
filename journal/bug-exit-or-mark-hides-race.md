# An exit, a second send or a mark hid a race

- **Found by** independent tests of the verdicts and of mutants, by models.
- **Symptom.** Two orders paid for one seat if the branch of the lost claim had an `on_error` that fails, or if the loser made any further call to the same provider. Two tickets got one number if the counter was `bookkeeping`.
- **Cause.** Later work depended on each earlier `if` with any exit. A step of the loser undid all work on its target. The monitor ignores `bookkeeping` writes.
- **Fix.** A handler that only fails is no exit. After a proof, `lints/losses/race_variants.py` gives variants without the exits that the row does not decide, without undoing steps that lack `compensates`, and with the counter monitored. A finding there gives unknown. No rule decides a slice that has such a variant.
- **Cost.** One correct labelled model needs `compensates`.
- **Tests.** `tests/bugs/races/unrelated_step_hides_fault`, `tests/bugs/races/any_send_undoes_lost_claim`.
