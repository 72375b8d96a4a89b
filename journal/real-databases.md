# Comparing the interpreter with real databases

## The problem

Every proof assumes that the interpreter admits all that a database can do. The first release's isolation levels were written
from the manuals, and never run against a server.

## Options

| Option | Result |
|---|---|
| Scripted anomalies | Reasoned, not built: they test the cases that were already known. |
| Compare final states only | Reasoned, not built: it misses a wrong read that changes no row. |
| Random schedules, and each reply must be possible in the order of real time | Chosen. The interpreter may take a command's steps at any time between its request and its reply. |

A schedule has two or three sessions, one or two rows, and up to four statements in a transaction. A command counts as blocked
when the server lists it as waiting, so no timeout decides an outcome.

MySQL's SERIALIZABLE takes no snapshot, but locks what it reads. The language describes that level by a snapshot, so the test
moves the statements of such a transaction to just before its commit.

## Results

| Semantics | PostgreSQL 15.18 | MySQL |
|---|---|---|
| Before the corrections of isolation, 1,500 schedules | 8% excluded | 3.7% excluded |
| After them, 20,000 schedules (MySQL: 11,000 on 9.6.0, 9,000 on 8.4.2) | 30 excluded | 23 excluded |
| With reads by prefix, 20,000 new schedules (MySQL 8.4.2) | 36 excluded | 19 excluded |
| With the five kinds below, on seeds that were not used for them (MySQL 9.6.0) | 0 of 41,645 excluded | 0 of 20,000 excluded |

MariaDB 10.11 ran 600 schedules, of which none was excluded.

The first runs found three errors in `unique: false` tables, and that `on_conflict: ignore` takes no predicate lock in
PostgreSQL (14 of the 30). The rest was at first left to two listed assumptions:

| Outcome in the third run | PostgreSQL | MySQL | What admits it now |
|---|---|---|---|
| A snapshot still shows a row that the transaction has inserted anew | 15 | | The read may see either row, and a prefix read counts both. |
| A serializable transaction commits an `on_conflict` insert of a row that another one deleted | 11 | | No insert names a key. That only removed code. |
| Serializable write skew, after a transaction of a weaker level replaced the version that was read | 1 | | A name is lost if the first overwrite of its row is weaker. |
| A write that changes nothing hides the snapshot | | 4 | The write may store a version. |
| Overlapping writers of one key in a `unique: false` table | 9 | 15 | On a contended key, a statement sees any row that the key has had. |

## Options for the last five kinds

All of these were reasoned, and only the chosen ones built.

| Kind | Rejected | Why |
|---|---|---|
| Weaker writer | No certain abort on a table that has a weaker writer; or none after any weaker overwrite | The standard serializable check, followed by a plain update of its own row, would be unknown. |
| `unique: false` | An exact list of rows for each key | Locks, snapshots and cells would be by row in three layers, for designs that mostly should lock a parent row. |
| `unique: false` | Any row for every overlap | Two appends beside plain reads are exact already, and common. So without locking statements it takes three writers. |
| Unchanged write | A choice at the read | A prefix read would need one choice for each row. |

The solver and the rules step aside where a statement can see another version. No obligation of the generated company
(seed 1, scale 0.5: 4,458) has such a statement. Contention replaced the earlier rule for a statement that waits behind an
append.

A wrong guess: most of MySQL's 15 looked like anomalies of `unique: false` tables. In a sample of 11 exclusions, 8 came from
the test itself, which moved the appends of a SERIALIZABLE transaction past those of others. Such a transaction is now
compared as READ COMMITTED, unmoved, and docs/semantics.md states that `serializable` does not cover this order in MySQL.

## The opposite direction

The may semantics covers several engines at once, so it admits replies that a given engine did not give. This table counts the
schedules of the last run in which it does. Part of that is only another order of two commands that overlapped.

| Engine and level, about 6,667 schedules each | The engine aborts | Only the model can abort | The model has another result |
|---|---|---|---|
| PostgreSQL, READ COMMITTED | 1,427 | 1 | 422 |
| PostgreSQL, REPEATABLE READ | 2,688 | 11 | 1,135 |
| PostgreSQL, SERIALIZABLE | 2,843 | 804 | 1,295 |
| MySQL, READ COMMITTED | 1,302 | 15 | 808 |
| MySQL, REPEATABLE READ | 1,391 | 18 | 695 |
| MySQL, SERIALIZABLE | 1,720 | 276 | 1,137 |

Before the last five kinds were admitted, on other seeds, the last column was 262, 1,020, 1,153, 736, 608 and 1,127.
