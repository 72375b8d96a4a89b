# A rule proves a faulty design at `bounds: {inputs: 1}`

- **Found by.** An independent test of the commands, by a model.
- **Symptom.** With a bound below its default, recoverability was proven "for all inputs, rows and bounds" for designs that lose an early input
  or mix the values of two attempts.
- **Cause.** A low bound withholds only proofs by search. But the solver decides some premises of a rule, on the slice's lists of inputs and attempts,
  and one input cannot overtake another.
- **Fix.** The rules get a slice whose bounds are at least the defaults.
- **Rejected option.** Withholding every rule at low bounds would lose the proofs of users who lower them to keep one search small.
- **Test.** `tests/bugs/test_low_bounds.py` checks each faulty model of recoverability at the lowest bounds.
