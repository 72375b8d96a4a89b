# One input reaches the same work on two routes

- **Found by.** An independent test of the verdicts, by a model.
- **Symptom.** A call and its backup event both credited a wallet, and two failing branches both refunded an order. `idempotency` was proven.
- **Cause.** The baseline has the duplicate too, and routes were compared only after a timeout.
- **Fix.** `double_routes.py` compares the sends of one input, and those of two subscribers after a failure, with the trace of [resends](bug-resend-variants.md). The work must have equal arguments.
- **Test.** `tests/bugs/dependencies/two_routes_repeat_work`. The earlier code proves all 3 faulty models.
- **Cost.** 1 of the 2,600 operations of the generated company, and about 1 CPU-second.
- **Options that failed.** Comparing all work of all routes and subscribers gave that company 131 such operations, in 8.6 s. Comparing subscribers that only forward a message gave it 7, and 16 services that each read over 50 others.
- **Out of scope.** Two subscribers that both charge, or both ask for a shipment, without any failure. That needs no retry, reordering, crash or concurrency, and two intended calls have the same steps. The `key` of the receiver's `idempotency` states that they are one.
