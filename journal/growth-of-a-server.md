# Why a server's main process grows

## Problem

Under small runs, the main process grew by 3.5 KiB a run after its report cache was full, and no run had been long enough to show a level.

## Measurements

One server on SQLite got distinct small runs, each with a comparison, under `tracemalloc`. Two snapshots 1,500 runs apart differed by 17 KiB a run:

| Holder | KiB a run | Full after |
|---|---|---|
| The rows of recent runs, against which a stale page of the store is noticed | 7.5 | 10,000 runs |
| The report cache | 3.5, and the frames | 128 MiB |
| The manifest caches, the known run IDs, and the entries of all caches | the rest | 100,000 and 20,000 runs |

With every cache reduced to about 50 entries, 600 runs added 17 KiB at the largest site, which is noise. So nothing leaks.
One snapshot had 15 MiB more, all of it a segment of the acknowledgement log, which a scrub decodes whole. A segment grows to 16 MiB before the next begins, and the allocator keeps such peaks.
That is the likely cause of the earlier remainder, which was measured as resident size.

A planner grew by 80 KiB a run, and is replaced at 1 GiB or three times its warm size. A renderer grew by 7 KiB a run, in its own report cache.

`tests/service/test_growth.py` repeats the run with small caches, and counts the allocated blocks.
