# Proofs listed assumptions that the model's own steps break

- **Found by** a review of the design, and independent tests, by models.
- **Symptom.** A provider key that is only the customer, an inbox that is keyed by the order, and a message whose identity is the customer each lost every later input, and were proven under `merged-keys` or `merged-sends`. A sender in the model that skips, lowers or repeats a version kept the type `sequence`. Any write or publish before a rejection passed as `stored-refusal`.
- **Cause.** The premises and lints asked only where an amount or a `required` step showed that each input needs an effect. A counter was any column that a step computes.
- **Fix.** A key or a sent identity that drops a field which can name an entity gives unknown, until the `key` of `idempotency`, `once_per`, `unique` or the namespace `messages` settles it. A sender must increment its counter by a positive literal on each path to the send (`premises/sent_sequences.py`). Work before a rejection needs `bookkeeping` or `compensates`, unless a rejection tests that row.
- **Wrong guess.** The first version asked about every key that is not a field. No declaration could then prove a poller that pays under a stored result, or a message with the key of a row that an index found. A column to which no step gives a shared value stays under the assumption.
- **Left as assumptions.** `late-call-undone`, `independent-reads`, `kept-keys`, `kept-rows` and `kept-history` describe a system outside the model, and the language has no declaration that could settle them. `no-late-request` is unchanged too.
- **Cost.** Six correct labelled models need one declaration each.
- **Tests.** `tests/bugs/lost_work/model_breaks_assumption`, `tests/bugs/dependencies/sender_does_not_increase_sequence`.
