# A check that failed open was taken for a cache

- **Found by.** An independent test of the verdicts, by a model. The variants are from the fix, by a model.
- **Symptom.** A timeout of a sanctions check released the payment if both calls had one key. So did an error of a read, and a fault behind a flag that two branches bind.
- **Cause.** Each query by the provider's key was exempt, reads were not examined, and paths ignored a `let` in a branch.
- **Fix.** The exemption needs a cache: a target that the operation fills, that has `on_duplicate`, or that is named as one. Reads with `on_error` and such flags are followed.
- **Option not taken.** Without the name, `fallback_after_timeout_fixed` loses its proof: it has the steps of the faulty design.
- **Test.** `tests/bugs/lost_work/check_fails_open`. The earlier code proves the new faulty models.
