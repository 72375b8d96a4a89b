# A root named a generated id before anything had exposed it

- **Found by** an independent test of the core, by a model.
- **Symptom.** A flow was disproven by a request that cancels an order between the `fresh()` of its id and its insert.
- **Cause.** A root could name a generated value as soon as that was generated.
- **Fix.** The planner lists the effects before which no path stores, sends or returns the value. It reads the whole operation, since a step that the cut
  omits can expose it. The interpreter and the kernel disable such an effect, or the commit of such a transaction, once a root has started with the value.
  No real execution has that state, so may and must both omit it, and the correct design is proven.

| Option | Result |
|---|---|
| Answer unknown if a counterexample has such a guess | Rejected: the correct design stays unproven, and a guess could hide a real counterexample |
| A lock around the generator, which each root takes | Rejected: it adds faults and states, and a root's own count precedes its first step |
| A set of unexposed values in the state, for each input | Rejected: the exposure by one attempt would clear the value of a concurrent one |
| Test the attempt's register at the effect | **Chosen.** It adds no member to the state |

- **Repeated calls.** A call with `retry` was not tested at first, since its second sending can follow the exposure, and neither was a repeat in `on_timeout`.
  Testing only the first sending would not do: it can be lost. At a `by_key` external without `retention`, a call that is no replay shows that each earlier one was lost.
  So the test now applies to all of them, and exempts a replay.
- **Left.** After a lost call, a root can name the value before any other step.
- **Test.** `tests/intent/flows/regressions/unexposed_identifier_*`.
