# Several senders outlasted a retention

- **Found by** an independent test of declared intent, by a model.
- **Symptom.** Two services ask for the charge of one order days apart, and the provider keeps keys for 24 h. `one-key` proved `once_per`, and `--no-rules` disproved it.
  A conditional sender, a stored identity and an `open` topic did the same, and the receiver's idempotency was proven too.
- **Cause.** The premise `retries_within` judges each sender alone, and took any test of a row for a guard. The lint on late copies covered only guarded outbox publishes.
- **Fix.** With a retention, the rule applies only to an input without a sender in the model, and the search decides the rest. The lint covers every send and every receiver.
  A named `once_per` settles it.
- **Cost.** Such a `once_per` is proven within bounds. The generated company keeps all 49 proofs by the rule (seed 9127, scale 0.5).
- **Test.** `tests/differential/test_one_key.py`.
