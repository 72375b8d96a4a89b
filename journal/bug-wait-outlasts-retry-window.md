# A wait outlasted the retry window of its workflow

**Found by** an independent test of the core. A workflow charged, waited up to 7 days, and charged again under the same key,
which the provider keeps for 24 hours. With `retry_window: 1h`, both `idempotency` and `once_per` were proven.

**Cause.** The loader discarded the `timeout` of a `wait`, and trusted the window.

**Fix.** A window that is no longer than the timers on some path counts from their end. Refusing the model was the other
option. That would stop a published model from loading after an upgrade, and the longer window gives the counterexample.

**Tests.** `workflow_wait_outlasts_window_bug` and `workflow_wait_within_retention_fix` in `tests/constructs/cases`, whose
labels are model-labelled. A `wait` without a `timeout` has [its own entry](bug-untimed-wait-keeps-window.md).
