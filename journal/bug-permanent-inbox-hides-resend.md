# A permanent inbox hid a resend whose key had expired

- **Found by** a review of the [faster lints](growth-of-the-lints.md), by a model, which had taken it for a false alarm.
- **Symptom.** One subscriber forwards the first message. Its sibling skips that, forwards the resend days later, and the provider has forgotten their common key. The model was wholly proven.
- **Cause.** `resend` skipped each subscriber whose work is behind a permanent key, and did not look past its publishes. But an inbox stops only what that subscriber has done itself.
- **Fix.** It is skipped only if no receiver downstream has a key or a row with `retention`. That is one further member of the summaries of `work_targets.py`.
- **Failed attempts to reproduce it.** With one topic behind both siblings, `late-copy` reports the model, and with one service the search does. It needs two topics and two services.
- **Test.** `tests/bugs/dependencies/resend_outlives_retention/sibling_behind_permanent_inbox_bug.yaml`.
