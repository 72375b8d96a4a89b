# A counter that each attempt creates anew hides an input that never completes

- **Found by.** The long mode of the solver against the kernel, on seed 21000626. A smaller model then showed the wrong proof in `check`.
- **Symptom.** A handler inserted a job with `attempts: 0` under a `fresh()` key, and then an entry that conflicts on every retry. Its recoverability was
  proven. Without the operation that increments `attempts`, it was disproven.
- **Cause.** The creation of a counter counts as progress toward its limit, which resets the count of failures. Each retry creates another.
- **Fix.** A hazard makes recoverability unknown if an attempt commits such a row and can then fail. It fires on no other model of the tests, the examples or the generated company.
- **Rejected option.** Not counting a creation under a generated key is exact, but changes the interpreter, the kernel and the solver, which already
  differ there. The seed stays an expected failure: its check ends as unknown by `fault`.
- **Open.** An independent test of the hazard, by a model, wrote 22 variants. Three faulty ones are still proven, and have expected failures; no fix was tried. Two correct ones
  became unknown: a second insert under `fresh()`, and a conflict that `on_error` handles.
- **Test.** `tests/bugs/lost_work/recreated_counter`
