# The three faulty designs that docs/proven.md listed

- **Found by.** A review of the semantics, by a model. None had a model, so each was reproduced first.

| Design | Result | Test in `tests/bugs` |
|---|---|---|
| A replica keeps a row whose `retention` has ended | Proven, because the expiry of initial rows records no version that a lagging read could miss. Recording one needs the names of all initial rows in three engines, so a guard answers unknown instead. | `runtime/replica_keeps_expired_row` |
| The result of a late call never equals another value | No longer proven: the variant in which each call returns the same values finds it. | `scenarios/late_result_never_equal` |
| A delete and an insert on a `unique: false` table leave two rows | Five forms are not proven: with and without a column, with `initial: present`, and under `snapshot`. If the delete is `bookkeeping`, no total counts its miss, and the design is still proven. Race freedom would need a miss to count as a read. | `races/replace_leaves_two_rows`, an expected failure |
