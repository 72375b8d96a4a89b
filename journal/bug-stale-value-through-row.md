# A lost update was proven race free if the value passed through a row

- **Found by** an independent test of the verdicts, by a model.
- **Showed as** a proof for a top-up that stores the new balance in an entry, which a poller applies.
- **Cause.** Dependencies follow bindings within one attempt. The poller's read of the entry is current.
- **Fix.** The hazard of `plan/hazards/stored_values.py`: a row or a message gets a value from a cell, and another operation writes it back
  to that column without a test. The answer is unknown.
- **Wrong guess.** Counting plain copies between columns of one table made 6 correct handlers of the generated company unknown.
- **Tests.** `tests/bugs/races/stale_value_through_row`.
