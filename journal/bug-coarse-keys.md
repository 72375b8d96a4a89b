# A key that lacks part of the identity dropped other inputs

- **Found by** an independent test of the verdicts, by a model.
- **Symptom.** An inbox keyed by the order dropped a second parcel or refund, and a provider key without the period charged one month. All were proven.
- **Cause.** The baseline drops the same work. A key collision needed other values, and a rival of the same handler counted only for an amount that is added to the row with that key.
- **Fix.** Serial runs test whether a second input skips work and gets the status of a duplicate. The steps decide whether that work belongs to each input. A pattern does the same for the elements of a list.
- **Options.** The steps alone do not tell "once for each order" from a mistake, so the conditions are heuristic. The first version made seven correct counterparts unknown: three joins, a poller keyed by a column, a claim that is read back, a row without data, and an identity with an attempt number. Each is now exempt. The conditions were tuned on these models.
- **Cost.** The verdict is unknown. No obligation of three companies at scale 0.1 changed.
- **Variants.** An independent test of the fix and a model's own probes found that literal keys, keys read from a row and fixed amounts were still proven, and that three correct designs (a welcome bonus, a remote account with a limit, a first order) had become unknown. Both are fixed. Counting an integer only if the input does no other work lost two finds as soon as the handler had another step, so the names of the values now count too.
- **Flags and callees.** Three of the five models of `coarse_key_like_claim` are now unknown: an update that sets a flag is a key too, a callee counts if the key has part of the identity, and so does work whose key has a field that neither the inbox nor the identity has. An `int` field that goes to an external counts under any name. No correct model of the tests or of the independent tests changed, and no obligation of two companies at scale 0.1.
- **Without names.** Dropping the tests for names of message identifiers and attempt numbers makes the other two unknown, and with them `coarse_key_with_event_id_fix`, the repair of one of them. More than 15 correct models and 13 of 1,804 obligations of those companies (0.7%) became unknown, which would pass the limit of 5%. The names stay.
- **Open.** These two have the steps of a correct design: `coarse_inbox_with_request_id_bug` differs from `once_for_each_order_fix` in little but names. Proofs with a shared inbox or provider key list the assumption `merged-keys`.
- **Test.** `coarse_inbox_key` and `provider_key_with_equal_values` in `tests/bugs/lost_work`.
