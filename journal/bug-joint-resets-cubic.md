# The combinations of guard resets were built before their length was tested

- **Found by.** An independently written company with tangled topics, where one check took 101 s.
- **Symptom.** An operation with several guards on one row, each with many sequences of peers that reset it, reached the deadline before its search began.
- **Cause.** `_iter_joint_resets` built every pair and triple of reset plans, added them, and then dropped those that exceed the length of a list.
- **Fix.** `_iter_short_combinations` extends a combination only by plans that still fit. It yields the same combinations in the same order.
- **Gain.** The reduced case was unknown at a deadline of 45 s, and is disproven in 9 s.
- **Test.** `test_joint_resets_build_no_combination_that_is_too_long` and `test_short_combinations_are_those_that_fit` in `tests/semantics/test_guard_resets.py`
