# `conform` missed migrations and cascades that delete rows

Found by an independent test of `conform`. `TRUNCATE ... CASCADE`, a truncation in a `DO` block or a
common table, a dropped and recreated table, `TRUNCATE PARTITION`, and `ON DELETE CASCADE` on a
partition exited 0.

**Cause.** Only the tables of a top-level statement, and only the foreign keys of the parent table,
were read.

**Fix.** All code that a migration runs yields its truncations, which follow foreign keys under
`CASCADE`. The catalog records dropped tables and partitions. Cost: a table that was recreated while
empty needs `accept`.

**Test.** `test_migration_that_empties_a_table_is_unverified`, `test_options_of_mysql_are_compared`
and `test_migration_and_its_dump_get_the_same_findings`.
