# A resend after the retention of its key

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A sweeper sent the same message after 7 days, the provider kept keys for 24 hours, and the double payment was proven.
- **Cause.** `retries_within` took each guarded outbox publish to happen once, and `resends.py` took a shared key to be kept for ever.
- **Fix.** A shared key with `retention` counts only if the sum of the windows on the way is shorter, which consumes those facts. `late_copies.py` checks the exemption of guarded publishes: the guard must be a mark under the sent identity, which nothing resets, and no sender with other tables may overlap it.
- **Option not taken.** That check could be part of the sender's premise. Each sender would then read all other senders of its topics. It runs for the subscriber instead, and only if that or a callee uses a `retention`. A first form ran if it had a finite window, so deleting that fact removed the hazard.
- **Test.** `tests/bugs/dependencies/resend_outlives_retention`. The earlier code proves all 7 faulty models.
