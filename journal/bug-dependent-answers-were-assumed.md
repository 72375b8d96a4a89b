# Two bookings of one reported slot were proven

- **Found by** a review of the design, by a model.
- **Symptom.** Two inputs ask a `read_only` external for a free slot, and both book it. That was proven beside `independent-reads` unless the booking named each field of the question. So was a booking in a callee or a subscriber, and a query behind a gateway.
- **Cause.** `external-read` asked only where the names suggested one entity, because a fraud check before a charge has the same steps.
- **Fix.** It asks wherever work at an external rests on an answer that two inputs can share, also across calls and messages. A lock, and a provider that can refuse, are exempt as before.
- **New declaration.** The fact `dependent_answers: excluded` of the queried external settles it. The earlier advice, `bookkeeping` on the query, still works. It would be needed at each step, and it also exempts the query from the check for a second read of a price.
- **Cost.** Twelve of 1,013 wholly proven test models need the fact, none under a label. It cost the company with flows 2 proofs, and an independent one 20.
- **Tests.** `reported_slot_bug`, `booking_in_subscriber_bug` and `query_in_gateway_bug` in `tests/bugs/races/stale_read_through_provider`.
