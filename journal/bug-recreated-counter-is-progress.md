# A counter that each attempt creates anew hides an input that never completes

- **Found by.** The long mode of the solver against the kernel, on seed 21000626. A smaller model then showed the wrong proof in `check`.
- **Symptom.** A handler inserted a job with `attempts: 0` under a `fresh()` key, and then an entry that conflicts on every retry. Its recoverability was
  proven. Without the operation that increments `attempts`, it was disproven.
- **Cause.** The creation of a counter counts as progress toward its limit, which resets the count of failures. Each retry creates another.
- **First fix.** A hazard made recoverability unknown if an attempt commits such a row and can then fail. It fires on no other model of the tests, the examples or the generated company.
  An independent test of it, by a model, wrote 22 variants: three faulty ones were proven at first, and two correct ones became unknown. The seed still
  ended as unknown by `fault`, and a job under an id that a provider returns was still proven, as the hazard knew only `fresh()`.
- **Why the engines differed.** The kernel stores no row that no statement can meet, so it saw no progress where the interpreter and the solver did.
- **Fix.** The hazard is gone. A column of such a table is no counter in any engine, so the fault is disproven. In may, the creation of a row is no progress
  if the operation generates its key, computes it or gets it from a call (`semantics/bounds/recreated_rows.py`). The search then shows the execution.
- **Rejected options.** No progress in must either: an attempt can create a counter, store its key and fail, and the retries then count up to a limit, which
  would be a wrong disproof. Testing whether the key's value is generated: that misses numbers from a counter, and would hit a correct poller that counts its
  attempts under a job's stored id.
- **Test.** `tests/bugs/lost_work/recreated_counter`, and `test_layers_agree_on_a_counter_under_a_fresh_key`.
