# A counter with another addend than one literal was refuted

- **Found by** ten variants of the fix for a counter whose value is copied into another row. Five were still proven.
- **Symptom.** `number <= 33` was proven without a guard if each input adds a field of 1 or 2, a stored column, two literals or the counter itself.
- **Cause.** The estimate of the inputs that a later row needs knew only `column + literal`. Any other form needed one input, so three inputs refuted it.
- **Fix.** `checker/counter_distances.py` adds up the literals and the ranges of the fields in any form, and follows the columns that a value is made from. An addend of
  unknown size counts as 1. Only an unlimited field that no step compares with a literal, a result or an open initial value makes each value reachable at once.
- **Wrong guess.** That such a field reaches values in both directions. A refill of any positive amount then hid a stock that single bookings take below a limit.
- **Test.** `tests/bugs/scenarios/copied_counter_is_refuted`.
