# A cancellation overtook a booking that had no key

- **Found by** the list of limits in [an earlier fix](bug-early-call-variants.md), and confirmed with a new model, by a model.
- **Symptom.** One service books with the order in `values` alone, and another settles its cancellation on `not_found`. That was proven.
- **Cause.** `calling_services` was the index of provider keys, so it lacked a service that sends none.
- **Fix.** It lists every service that uses the external.
- **Cost.** No test model, and no proof of two generated companies.
- **Test.** `tests/bugs/lost_work/early_call_variants/booking_without_key_bug.yaml`.
