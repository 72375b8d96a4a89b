# A booking that abandons hid the early cancellation

- **Found by.** An independent test of the previous fix, by a model.
- **Symptom.** A cancellation that ignored `not_found` became proven if the booking abandoned its input on any failure.
- **Cause.** An `abandoned` return counted as handling the outcome in both calls, and a call that handles it is taken for the later one.
- **Fix.** That return counts only for the operation's own call.
- **Test.** `booking_abandons_bug` in `tests/bugs/lost_work/early_call_at_provider`.

Two later independent tests, by models, found that the cancellation's own `abandoned` on `not_found` was trusted too, which proved a design that had been
unknown. That mark now handles only outcomes that name no absence. The test is `tests/bugs/lost_work/early_call_at_provider/cancellation_abandons_bug.yaml`.
