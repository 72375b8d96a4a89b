# One amount was paid twice without any fault

- **Found by.** Independent tests of the verdicts, by a model.
- **Symptom.** Two subscribers each charged for one message; a request and its webhook both credited; each failed line refunded the whole order; a bridge that stored a new identifier led to a second credit.
- **Cause.** Routes were compared only from one sender, outside loops, and ended at any receiver with a write.
- **Fix.** `sibling_payments.py`, `repeated_credits.py` and `loop_sends.py` compare those ways. A row of generated identifiers no longer ends a route.
- **Option not taken.** Comparing all steps of two subscribers added 96 hazards to the generated company. So a step behind over three conditions, a publish beside other work, and a receiver with several such steps are left out.
- **Test.** `two_subscribers_pay` and `double_route_variants` in `tests/bugs/dependencies`. The earlier code proves the new faulty models.
