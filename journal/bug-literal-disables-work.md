# Bug: another literal or an inverted test deleted work, and passed the gate

- **Found by** an independent review of passing mutants, and by a review of the gate's documented limits.
- **How it showed.** The only publisher sends `is_paid: true`, and the subscriber's test becomes `not input.is_paid`: each order is charged, and none shipped. The same happened if the publisher sent `failed` for `paid`,
  if an insert stored a status that no poller selects, or if `row.balance + input.amount` became `input.amount`. Every requirement stays proven, and the gate exited 0.
- **Cause.** The comparison of work read one operation at a time, and took each change of a value, or of a test of an input, for a business rule.
- **Fix.** Three rules. `rollout/unreached_work.py` evaluates the readers of a column, a field or a result for the literals that the writers give it, before and after, and reports the work that no literal reaches any more.
  An exactly inverted test is a lost guard whenever the model produces the value: now also for a field with a modelled sender, and for the result of a callee. And a written value whose operands become a strict subset has lost one.
- **Options.** Making each changed value or inverted test a weakening would block the edits that the gate is meant to pass, and no requirement can say that an amount is right.
  A composed search for the reachability of each step would be exact within its bounds, but costs a flow's search for each edit of a condition.
- **Left.** A sign or an operand that is replaced passes. So does a test that only a literal forwarded over two hops fails, unless it is an exact inversion.
- **Tests.** `tests/rollout/test_unreached_work.py`, two edits in `tests/rollout/test_work.py`, and `inverted_test_of_constant_field` and `inverted_test_of_returned_value` in `tests/bugs/gate`.
