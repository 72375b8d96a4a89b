# Late claim on two targets

- **Found by.** An independent test of the fix for late claims, by a model.
- **Symptom.** Check, charge by card or by bank, then claim: two requests both charged, and all was proven.
- **Cause.** A late claim needed work of both inputs on one target.
- **Fix.** The other input's work may also be on the target of an alternative
  (`semantics/races/alternatives.py`), in all four layers. Accepting any work of the rival was
  rejected: where two calls both have the order as their key, one input can make the first and the
  other the second, which is correct. Branches on a changing row are no alternatives, since a state
  machine takes both for one order.
- **Test.** `tests/bugs/races/late_claim_on_two_targets`
