# A wait without a timeout was trusted to end within the retry window

- **Found by** an independent test of flows, by a model.
- **Symptom.** A workflow charged, waited for an approval, and charged again under a key that lasts a day. With `retry_window: 1h`, `idempotency` and `once_per` were proven.
- **Cause.** Only timers extended the window.
- **Fix.** The window counts as absent if an expiring key or row, or one message, can be used on both sides of such a wait. The loader follows the receivers in the
  workflow's service, and the planner of a flow those in its cut. The finding asks for a `timeout`.

| Option | Result |
|---|---|
| An unlimited window for each such workflow | Rejected on paper: a key would expire between two runs of one activity, which disproves correct workflows |
| No window for each such workflow | Rejected on paper: "charge, wait, ship" could not be proven at any provider with a `retention` |
| Follow all receivers in the loader | Rejected on paper: behind a busy topic, an edit of any service could remove the fact |

- **Tests.** `untimed_wait_*` in `tests/intent/flows/regressions`, whose labels are model-labelled.
