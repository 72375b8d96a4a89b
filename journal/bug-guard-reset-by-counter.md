# A counter that many inputs reset

- **Found by** faulty designs that a model wrote to test the fix of resets.
- **Symptom.** A top-up of ten rides under `rides == 0` was proven idempotent, although a redelivery after ten rides charges again.
- **Cause.** The abstract run takes a sum as unknown, so it planned one ride, which resets nothing.
- **Fix.** A variant replaces the literal step by an `int` field with that minimum, or in a poller by the literal of the checked operation. Ten more inputs would exceed every limit. The variant can overshoot, so its violation gives unknown.
- **Test.** `tests/bugs/scenarios/guard_reset_by_counter`.
