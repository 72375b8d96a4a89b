# A start that does not read the whole store

## Problem

A node verified all its data before it reported its position, at 11 to 20 s for each GB. After one working day of runs, a restart of all nodes took 121 s, against 23 s
when empty. A restarted or cloned standby could not vote for as long, and the leader of a cold start also compared every table with its copy.

## Options

| Option | Why not, or why |
|---|---|
| Verify nothing at a start | A damaged catalog would lead again, and be cloned. That has stopped the store before |
| Verify in parallel | A constant factor |
| Verify only the files that have changed | Damage does not change a file's time |
| Verify for a fixed time | What is covered would depend on the load |
| **Verify the catalogs and each table of at most 4 MiB, and the rest in the background** | Chosen |

The size selects the tokens, projects and components, whose stale pages would do the most harm, without a list of names. It is the size of the table's own file, so a table that is truncated to
nothing is read with all its indexes. A vote depends only on the WAL, which a start still replays in full, so the rules for old and empty disks are unchanged.

Two rules had relied on the complete pass:

- A node found its damage again after its restart. A marker now makes its starts read everything, until a pass finds nothing.
- A node discarded its data for that of an intact leader. It now waits until the leader has finished a whole pass.

**The cost.** Until that pass, damage in a large table is as good as damage that happened while the node ran. An invalid page gives an error, and the servers restore or refuse a missing run. But a lost write
on a stopped node's large table used to keep that node from leading. Now the servers believe that page until they scrub, except for the runs that they remember.

## Measurements

`store-start.py 10 4`, on a 32-core machine with a load of 40 to 70. The large store has 126,500 runs of 31 kB and their copies, 10.0 GB on each node. Times are to the next confirmed run.
Each failover follows a restart at once, while the first passes run. The files were not evicted from the page cache.

| Seconds, in alternating runs | Empty | 10 GB |
|---|---|---|
| First version: restart of all nodes | 9.9, 8.7, 7.9 | 9.5, 12.1, 21.9 |
| First version: failover | 6.3, 6.0, 6.1 | 17.9, 5.1, 5.7 |
| First version: the old leader catches up | 5.8, 6.2, 5.7 | 19.3, 18.6, 5.0 |
| With early freezing: restart | 9.4, 7.3, 9.5, 8.0 | 9.6, 9.2, 8.1, 8.7 |
| With early freezing: failover | 6.3, 6.1, 5.9, 5.7 | 6.5, 6.2, 6.2, 6.1 |
| With early freezing: the old leader catches up | 6.6, 5.5, 5.8, 5.7 | 5.2, 5.5, 5.2, 8.1 |

The guess that a pass only reads was wrong. In the first version, each new leader wrote 1 to 2 GB of WAL within seconds, without any client. Commits waited 11 s behind it, and once a standby fell behind the
kept WAL and had to clone. The WAL was not decoded, but hint bits explain it: standbys do not get them, the pass sets them, and with checksums that logs an image of each page.
Freezing is logged and replaces the hints. So `vacuum_freeze_min_age` is 0, and autovacuum no longer waits for a table to grow by a fifth.

The second series also waits for the passes' snapshots to end before its one vacuum, as they have for runs that are history. The two changes were not measured apart. Rows since the last
vacuum still cost an image of their page, and so can rows that an earlier release vacuumed without freezing.
