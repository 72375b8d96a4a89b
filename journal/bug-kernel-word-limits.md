# Two values beyond a word of the kernel

- **Found by.** A review of the code, by a model.
- **Symptom.** Neither gave a wrong verdict in the reproductions. A sum of 2^15 copies of a field near 2^49 ran for a million cases before its unknown. With 63 peers, a correct design with a continuation ended in a `ReplayError`.
- **Cause.** `_get_witness` tested a product for overflow after it had wrapped. `returning_operations` had a bit for each operation of the slice, so the 65th shared that of the first.
- **Fix.** The product is tested first. Only continuations have a bit.
- **Test.** `tests/search/test_word_limits.py`.

## A lead that did not reproduce: different targets

The same review suspected that the kernel and the solver name different targets for one finding. Neither names one: the interpreter does, when it replays the trace. Each engine alone gave equal verdicts, kinds and targets for 271 faulty obligations of the test models, and `tests/solver/test_targets.py` compares those of the corpus. By the code, the order of two traces could still matter if each violates only on two targets together, and they share one. No model has shown that, and it would change no verdict.
