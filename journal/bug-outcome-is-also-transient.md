# An outcome in both `outcomes` and `transient_outcomes` disproved a correct retry

- **Found by** an independent test, by a model. `failed_outcomes` must repeat names of `outcomes`, so the same spelling is natural here.
- **Cause.** The provider could then apply and store `busy`, and replay it for ever.
- **Fix.** A counterexample in which that outcome is applied gives unknown, and names the edit. The search first looks for one without it.

| Option | Result |
|---|---|
| Refuse the model | Rejected: a published model would stop loading after an upgrade |
| Remove the name from `outcomes` | Rejected: a provider can store an error that it also returns without storing, and the proof would omit that |

- **Test.** `tests/bugs/false_alarms/outcome_is_also_transient`, whose labels are model-labelled.
