# A flag that only one branch sets hid work from the guards

- **Found by:** an independent test of the guards, by a model. The labels are model-labelled.
- **How it showed:** after `if: C, then: {let: {is_held: true}}`, a payment behind `if: not is_held` was released by a timeout, and was proven.
  Writing each condition through such a flag made 15 of 100 faulty models proven.
- **Cause:** guards followed a binding with one `let` to its value on every path, although it is `null` on a path without that `let`.
- **Fix:** in a condition, the normal form replaces such a flag by the condition of its block. Any other binding that a path can lack
  (`plan/partial_bindings.py`) decides no condition.
- **Tests:** `tests/bugs/lost_work/conditional_let_hides_work`, and `set_flags` in `tests/bugs/test_rewritten_cases.py`.
