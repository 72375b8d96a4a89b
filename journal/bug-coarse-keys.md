# A key that lacks part of the identity dropped other inputs

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** An inbox keyed by the order dropped a second parcel or refund, and a provider key without the period charged one month. All were proven.
- **Cause.** The baseline drops the same work. A key collision needed other values, and a rival of the same handler counted only for an amount that is added to the row with that key.
- **Fix.** Serial runs test whether a second input skips work and gets the status of a duplicate. The steps decide whether that work belongs to each input. A pattern does the same for the elements of a list.
- **Options.** The steps alone do not tell "once for each order" from a mistake, so the conditions are heuristic. The first version made seven correct counterparts unknown: three joins, a poller keyed by a column, a claim that is read back, a row without data, and an identity with an attempt number. Each is now exempt. The conditions were tuned on these models.
- **Cost.** The verdict is unknown. No obligation of three companies at scale 0.1 changed.
- **Second round.** The tester and a model's own probes found that literal keys, keys read from a row and fixed amounts were still proven, and that three correct designs (a welcome bonus, a remote account with a limit, a first order) had become unknown. Both are fixed. Counting an integer only if the input does no other work lost two finds as soon as the handler had another step, so the names of the values now count too.
- **Open.** The five models of `coarse_key_like_claim` have the steps of a correct design that does its work once for each entity, or lose the literal that tells them apart when their slice is reduced. No rule on the steps can separate the former. Proofs with a shared inbox or provider key now list the assumption `merged-keys`.
- **Test.** `coarse_inbox_key` and `provider_key_with_equal_values` in `tests/bugs/lost_work`.
