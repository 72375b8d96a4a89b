# The store's share of a pull request

## The problem

With the acknowledgement log, a run on PostgreSQL had become about half as slow again. [`store-round-trips.py`](store-round-trips.py) traces the transactions of a tiny pull request.
One against a project took 69 round trips in 8 commits. The floor is two commits, the admission and the report, and one more for each batch of results, which must be durable before a proof.
A round trip costs 0.4 to 1 ms on loopback, mostly in waking two processes and in psycopg, so their number decides.

## What each change gains

| Change | Round trips for a project; for a base | Commits |
|---|---|---|
| Column names come from the result, not from a second query | 5; 2 | |
| `BEGIN` and the log's check share a message | 1 for each transaction | |
| The head is kept by version, and read in one transaction with the scopes | 8; 0 | 1; 0 |
| The manifest of a base is kept | 3 | 1 |
| Cached results are read without a commit. An entry is true on any node, and the report's commit follows it | 2 | 1 |
| One query tells that a key is new, in place of three | 2 | |
| Blobs are pinned only if some are not, and new chunks are not read back | 2; 1 | |
| Tokens are renewed before they expire | up to 4, once a second | up to 1 |

Servers also tell each other of queued and ended runs, through a worker that both have, which replaces waits of up to 100 and 25 ms. `LISTEN` was rejected, since it works neither
on SQLite nor through a pooler in transaction mode. Links between servers would need addresses that a proxy can hide. The polls remain, for lost notices. This gain was not timed.

## Measurements

p50 in ms from the submission to the excerpt, of 25 runs, three times alternately, at a load average of 20 to 50 on 32 cores. About 20 ms of each is not the store's.

| Store | Submitted against | 771f902, without the log | Before | After |
|---|---|---|---|---|
| Stock PostgreSQL | a base | 39, 38, 38 | 56, 54, 54 | 50, 49, 50 |
| | a project | 48, 47, 47 | 63, 61, 64 | 55, 58, 63 |
| The same, with 1 ms for each round trip | a base | 74, 74, 72 | 110, 107, 111 | 85, 85, 88 |
| | a project | 99, 95, 95 | 143, 141, 166 | 99, 99, 99 |
| Replicated | a base | 49, 47, 79 | 71, 72, 112 | 58, 63, 83 |
| | a project | 62, 64, 100 | 83, 84, 129 | 70, 107, 94 |
| Round trips | a base; a project | 31; 43 | 48; 69 | 32; 40 |

The round trips are back at their old number, but the time is not: about 8 ms remain in the transactions. They now have two flushes of the log, the check, and the rows of `run_index`, which were not timed apart.
On SQLite the transactions take 8 to 17 ms, and the change was within the noise.

## Not done

- A pipeline for the independent statements of an admission would save about 9 round trips, but every helper that it calls would have to return its rows later.
- Flushing the log during the commit saves one wait, but a power loss could then drop the mark of a record that the store loses too.
- Keeping the scopes for a second would hit only half of the runs at 2 runs/s, and delay the effect of a token.
