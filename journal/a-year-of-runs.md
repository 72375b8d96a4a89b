# A year of runs

## The problem

The start of a node had been measured with 126,500 runs, and nothing else with age. `benchmarks/store_age.py` fills a store with 250 days of 4,000 runs: 200,000 publications over 420 uneven components,
3 million blobs, 700,000 cached results, and 20 segments of the log a day. Blobs have 250 bytes, so that both stores and a restore fit 15 GB. Bytes therefore count less than in production, and rows as much.

## Measurements

Seconds, as medians of one run each, on 4 cores that also ran tests, with a load of 40 to 45 on the machine. Only factors above two count. The last listings of SQLite's first run were lost to a mistake in the set-up.

| Work | SQLite: before; after | PostgreSQL: before; after | Cause, and change |
|---|---|---|---|
| Share of a core of an idle server (4% when empty) | 16%; 4% | 14%; 7% | 5,000 rows of `log_segments`, which each transaction summed and each check read and saved. 134 remain |
| Listing of an absent component | 1.6; 0.004 | 0.63; 0.011 | a walk through all runs. An index, in schema 6 |
| Listing of a rare component of a project | 0.32; 0.02 | 0.13; 0.02 | the same |
| Listing of a label that 200,000 runs have | 3.2; 0.03 | 0.03; 0.03 | SQLite read and sorted them all. One bounded query now tells whether a label is rare, which selects the plan |
| That label with a rare component | not measured; 0.05 | 0.48; 0.02 | the same, and the index |
| Publication of the busiest component | 1.8; 0.42 | 0.27; 0.25 | the sum of versions read every row of the project. For other components the index suffices. PostgreSQL scans the table anyway |
| Restart of a server | 4.0; 2.2 | 2.1; 1.8 | it waited 1 s for a check of the file that takes a minute. The rest is noise |
| Restore | not measured; 228 | 552; 287 | one statement for each batch, not for each row. SQLite also gets a cache of 1 GiB, which was not timed apart |
| Backup | not measured; 129 | not measured; 72 | contents are verified as they are read, and not read again by key |

## Retiring segments

| Option | Result |
|---|---|
| Cache the settled rows in each process | Each transaction still sums them, and the checkpoint still has them. A constant factor. Not built |
| Fold old rows into one with their total | An asynchronous failover can undo the fold. The total then looks like a loss that no file can supply |
| Delete old rows | A server that returns with an old checkpoint expects them, and stops the store |
| **Delete them, and record up to which time** | Chosen. The row with that time is not required, so losing it only brings the old rows back |

The latest 50 covered rows stay, because they make an emptied store wait for the backup. A segment is never created before that time, whatever the server's clock says.

## What did not help, and what remains

- A page cache of 256 MiB for SQLite's `integrity_check` took one table from 3.6 to 3.0 CPU-seconds. It was removed.
- That check is one statement of 53 to 139 s for 3.8 GB. The WAL cannot be reset meanwhile, and a request for damaged data waits behind it. A store of this size belongs on PostgreSQL.
- A publication reads the rows of its component three times, at 20 to 55 ms each for 23,000. A sum in `components` would end that, but earlier releases do not write it. No pull request waits for it.
- A label with over 5,000 runs, none of them recent, costs a walk through the newer runs. Not measured.
- Not measured either: a year without any backup, in which a log has 2,000 files; and the replicated store with a million runs, which needs 28 GB.

## etcd

conda-forge has etcd up to 3.4.16, and Debian 12 has 3.4.23. So 3.5 and 3.6 have still not been started. A test checks only that they get the right name of the one renamed option.
