# Steps acted on a call whose outcome they did not know

- **Found by** independent tests of the verdicts, by models.
- **Symptoms.** All were proven.
  - A reconciler with `poll: {abandoned: ...}` found no charge and marked the payment as failed, while the request charged. So did a sweeper that never asked.
  - A timeout of a sanctions check released the payment.
  - A call with `reconciles` was sent again under another key after its timeout.
- **Causes.** `abandoned-but-applied` needs a `lookup` and a `return` with `abandoned`, and any abandonment excuses `lost-work`. A fault of a query counts as observing all outcomes, and extra work is no loss. `reconciles` puts both charges into the baseline.
- **Fix.** Three patterns in `semantics/losses/unanswered_calls.py`, which follow the proofs of rules and of searches. Each gives unknown with its edit.
- **Options.** Recording missed keys for the mark of a `poll` needs the interpreter and the kernel, and misses the sweeper without a `lookup`; it was not built. The first form of the pattern for checks made `fallback_after_timeout_fixed` unknown, a cache before a `by_key` call. That form is now exempt.
- **Cost.** No obligation of two companies at scale 0.1 changed.
- **Open.** `query_by_payment_key_bug` has exactly the steps of that cache.
- **Tests.** `poller_abandons_applied_call`, `check_fails_open` and `resend_marked_reconciles` in `tests/bugs/lost_work`.
