# An early input on an ordered topic crashed the check

- **Found by** an independent test of the fixes, by a model.
- **Symptom.** A handler that loses its own early input was unknown by `fault`, with a `ReplayError`, if its topic had no `ordering`. The same happened with a declared order and concurrent attempts.
- **Cause.** The trace delivers the second input first, which the interpreter refuses on an ordered topic. Under must, an absent `ordering` is total.
- **Fix.** Such a trace is no finding. It still prevents a proof, because the input can overtake one that has started.
- **Cost.** With a declared order, the unknown has no execution.
- **Test.** `tests/bugs/scenarios/early_input_on_ordered_topic`.
