# One update for a payment and its resend hid the resend

- **Found by** an independent test of the lints, by a model.
- **Symptom.** One handler pays or resends through a shared `update`, whose `where` depends on a field. The resend has a new identifier, so the bank pays twice. It was proven.
- **Cause.** The [exemption for copies of one handler](bug-shared-send-hides-resend.md) compared the indexes of their statements, and not their tests. Without a selector, `resend` compared no handler with itself, unless it was a poller.
- **Fix.** The copies must have equal tests of that table. A handler that tests `expired()` on the table is compared with itself.
- **Cost.** None of 1,013 wholly proven test models.
- **Test.** `tests/bugs/dependencies/resend_through_shared_update`.
