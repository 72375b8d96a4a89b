# A key that lacks part of the identity dropped other inputs

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** An inbox keyed by the order dropped a second parcel or refund, and a provider key without the period charged one month. All were proven.
- **Cause.** The baseline drops the same work. A key collision needed other values, and a rival of the same handler counted only for an amount that is added to the row with that key.
- **Fix.** Serial runs test whether a second input skips work and gets the status of a duplicate. The steps decide whether that work belongs to each input. A pattern does the same for the elements of a list.
- **Options.** The steps alone do not tell "once for each order" from a mistake, so the conditions are heuristic. The first version made seven correct counterparts unknown: three joins, a poller keyed by a column, a claim that is read back, a row without data, and an identity with an attempt number. Each is now exempt. The conditions were tuned on these models.
- **Cost.** The verdict is unknown. No obligation of three companies at scale 0.1 changed.
- **Test.** `coarse_inbox_key` and `provider_key_with_equal_values` in `tests/bugs/lost_work`.
