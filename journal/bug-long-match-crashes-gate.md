# Bug: a further case in a long `match` crashed the gate

- **Found by** an independent test of the limits.
- **How it showed.** From about 140 cases, `check --base` raised `RecursionError`, and the service crashed three times. The edit could never pass.
- **Cause.** A `match` is a chain of nested `if` steps, and the alignment takes seven frames a level.
- **Fix.** The comparison of two releases raises the recursion limit while it runs. The loader limits the nesting to 160, which bounds the depth.
- **Test.** `test_further_case_of_a_long_match_is_compared`.
