# `conform` did not compare a sum of three terms

Found by an independent test of `conform`. `points + $1 + 10` conformed with `row.points +
input.amount`.

**Cause.** Only a sum of two terms had an increment, and a missing increment was no difference.

**Fix.** Each sum has an increment. That of several terms is an expression, which differs from a
field of the input.

**Test.** `test_statement_differs_from_its_step_in_a_clause`.
