# Early inputs within one handler

- **Found by** an independent test of the scenarios, by a model.
- **Symptom.** A cancellation that overtakes its order was proven recoverable if one handler takes both. So was a shipment whose only work is a call.
- **Cause.** An input was paired only with a peer's, and only writes to the awaited row counted.
- **Fix.** It is also paired with another of its operation, unless the facts order the two, and any work counts that a new row enables. A message that is published only after that row's commit is exempt. The proofs of rules are checked by the same query.
- **Test.** `tests/bugs/scenarios/early_input_in_one_handler`.
