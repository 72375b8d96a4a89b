# Bug: the model's hash, and the reports of earlier releases

- **Found by** a review of the documents, and by an independent test of the upgrade, by models.
- **How it showed.** A model with `idempotency: false` had the hash of the model without it, so `replay` and `audit` took one for the other.
  Two kinds of unchanged file had another hash than in 34d13c1: an `accept` on `service.table` beside a namesake, and a subscriber's
  `bounds.items`. `replay` refused genuine races of 34d13c1, whose wording had changed.
- **Cause.** The opt-out was left out to keep the hashes of 0.1.0, where it meant nothing. Two derived values entered the frozen form. The
  comparison of descriptions exempted only 0.1.0.
- **Fix.** The hash covers the opt-outs and the namespaces, and the model keeps its `earlier_hash`, which matches only reports of another
  checker version. A topic is hashed at its declared size. Descriptions are compared only within one checker version.
- **Presets.** A preset without settings had the hash of its facts in 0.1.0, so `preset: sqs_fifo` and `delivery: at_least_once` shared one, with
  different verdicts. That was first left, as the fix changes the hash of most models with presets. But a hash must name one report, so it now also
  covers the expanded facts of each entry where they differ from the frozen ones. Entries where they are equal keep their hash.
- **Left.** Reordering the bindings of a `let` changes the hash, because they are evaluated in order; the language reference now says so.
- **Tests.** tests/model/test_hashes.py, and test_released_reports.py with reports that 34d13c1 wrote.
