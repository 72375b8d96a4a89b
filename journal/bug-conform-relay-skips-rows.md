# `conform` accepted a relay that loses rows

Found by an independent test of `conform`. A relay with a keyset cursor, `BETWEEN` or `attempts <
$1` exited 0, and so did a cleanup with `NOT is_sent` or `is_sent OR created_at < now()`.

**Cause.** A condition of an unknown form counted as one that every row will meet. A cleanup only
had to mention a column that the relay assigns.

**Fix.** Only an equality, an inequality, a bound by the database's clock, or a parameter that
bounds a time column of `--sql` is accepted. A cleanup needs a conjunct that implies the value which
an update writes with a confirmed publish. Cost: a correct query with `OR`, such as that of a lease,
or a mark with a number, is unverified and needs `accept`.

**Test.** `test_relay_publishes_each_row_that_it_marks`.
