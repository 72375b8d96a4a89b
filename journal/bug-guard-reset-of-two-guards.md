# Two guards of one step

- **Found by** faulty designs that a model wrote to test the fix of resets.
- **Symptom.** A charge that two flags, two rows or the last two event identifiers guard was proven idempotent, although two inputs reset both.
- **Cause.** Each cell was planned alone, and each plan fitted the bound.
- **Fix.** The plans of two or three cells that stop one step are added, up to 4 inputs, unless an inbox stops that step too. Joining the presence of a row with its columns found nothing more, and took one model from 0.3 s to 6.3 s.
- **Cost.** Two wide handlers of the generated company got over 20 such lists, and no verdict in 800 s. So a slice has at most 12 lists that rest on an estimate, and a wide one has none.
- **Test.** `tests/bugs/scenarios/guard_reset_of_two_guards`.
