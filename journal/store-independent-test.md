# An independent test of the store

A model that wrote none of the store or of the acknowledgement log listed the promises of the user documents, and checked recorded requests against them.
The harness is in `store-independent-test/`. It shares only process plumbing with the tests.

```sh
PYTHONPATH=. python journal/store-independent-test/record.py DIRECTORY postgres 12 failover no_log failover restore
```

## The promises

| Promise | Document |
|---|---|
| A confirmed run never gets 404. Its files and its report never change, and it never becomes unfinished or uncancelled again | api, acknowledgement-log |
| A retry with the same key gets the first run or publication, and a listing by label has that run once | api |
| A version names one head, and no read returns an earlier one. A head is the result of the confirmed publications and removals up to it | api |
| An earlier commit replaces no later one | cli |
| A created token works, and a revoked one stops within a second | operations |
| Repair starts by itself. A server with no log or an old one undoes nothing. Without a copy, the reply is 503 and names the loss | acknowledgement-log |

## Method

Two servers and two workers serve eight clients, at up to 48 requests a second. Half of the submissions are new models, and half repeat three busy ones.
One of four components gets 70% of the publications, and a quarter are for an earlier commit. Reads prefer the latest writes. `admin` creates tokens
throughout, and revokes two of three. After each fault, each server must confirm 12 further submissions. At the end, every write is read back and retried.
`oracle.py` judges the history afterwards. The machine had 32 cores and a load average of 35 to 100.

## Results

`faults.py` defines each fault. Publications include removals.

| Store | Seed | Code | Runs | Publications | Revocations | Faults | Violations |
|---|---|---|---|---|---|---|---|
| SQLite | 1 | before the fixes | 586 | 159 | 43 | 16 | 0 |
| SQLite, a log for each server | 2 | before | 845 | 188 | 52 | 17 | 0 |
| SQLite, a log for each server | 6 | first fix | 136 | 45 | 12 | 2 | 0 |
| SQLite | 11 | first fix | 981 | 268 | 66 | 20 | 0 |
| PostgreSQL, asynchronous standby | 1 | before | 584 | 154 | 22 | 11 | 0 |
| PostgreSQL, one table stale | 2 | before | 801 | 182 | 28 | 4 | **5** |
| PostgreSQL | 3 | first fix | 913 | 210 | 35 | 9 | 0 |
| PostgreSQL | 12 | first fix | 778 | 189 | 24 | 14 | 0 |
| Replicated | 1 | before | 174 | 38 | 7 | 2 | stopped, see below |
| Replicated | 2 | before, then first fix | 425 | 95 | 58 | 8 | 0 |
| Replicated | 3 | first fix | 430 | 92 | 22 | 3 | 0 |
| Replicated | 5 | first fix | 894 | 224 | 45 | 6 | 0 |
| Replicated | 13 | first fix | 849 | 215 | 43 | 11 | 0 |
| Replicated | 14 | both fixes | 1,006 | 267 | 44 | 9 | **1** |

| Store | Faults, besides kills and pauses of servers, no log, an old log, an empty store, and a restore |
|---|---|
| SQLite | an emptied WAL, a damaged header, a deleted file and an old copy, each under killed and under running servers; zeros in the WAL of running servers |
| PostgreSQL | failovers that lose up to 8 s, also with one server killed, paused or newly started, and with both killed; an old disk; one stale table with its indexes |
| Replicated | a killed or paused leader; all nodes killed; zeros that the WAL carries to every node; stale pages on a leader whose verification is late; zeros or stale pages on all three disks |

**The oracle detects a loss.** With the store and every log set back together, it reported violations of ten kinds, and each lost run got 503.
It also reported a 404, a changed report, an accepted revoked token and an earlier commit that were edited into an intact history.

## Findings

A server remembers tokens, projects and the runs that it wrote. It believes a stale page of anything else until the next scrub, which in a large store is far off.
A node of the replicated store that leads with a damaged large table is one source of such a page. No history had a 404 for a confirmed run.

| Finding | Found by | Outcome |
|---|---|---|
| With a stale page of `publications`, an earlier commit reverted the head, and a retry was published twice | reading, then a test. The load missed the window in four attempts | first fix: a publication compares the sum of the stored versions with the head's version, and waits for a scrub |
| With a stale page of `runs`, the retry of a publication got no run | the load, twice | first fix: it waits for a scrub, or gets 503 |
| A retry on another server created a second run of one that was seconds old. A listing lacked a run | the load: one retry and two listings on PostgreSQL, and one listing on the replicated store | known issue. The documents had limited this to older runs |
| After a rollback to an old copy, a server that had been down served the old head until the other one returned | reading, then a test | known issue |
| A former leader confirmed commits that it lacked | the suite | second fix: [its own entry](bug-diverged-standby-confirms-commits.md) |
| A server exited at its start with a duplicate key, if it merged a lost row before the replicated store's leader had rebuilt the index | the suite | the merge now waits for that repair. No history ran after this fix |
| `Task exception was never retrieved`, 15 times in three histories | the servers' logs | harmless, and fixed: the shielded reload of tokens outlived its requests |

The sum takes 0.13 s on SQLite and 0.03 to 0.05 s on PostgreSQL for each publication, with 100,000 earlier ones in the project. Checking only recent versions would miss a
component that is rarely published. The versions that `accept-loss` skips cost one scrub for each project and server start.

For the second run, each server could remember the keys of the others' runs. That would only move the window, so it was not built. For the rollback, a server cannot
tell an old copy from a store whose other server is down. Waiting for every server at each start would let one dead server stop the service.

With zeros or a stale page on all three disks, a cold start waits for `store recover`, as documented, although the logs have every row. Clients got only 503.
The harness now follows that procedure. It did not at first, so the first history ended without a reading of its writes.

## Wrong guesses

- The rollback showed no violation under load. The concurrent `admin` commands had seen the later counts, and reported the loss from their own log.
- A failover just after a server's start was expected to lose its last writes, since the standby had never seen that server. The other server's counts held all requests until it returned.
- A rebase during two histories changed the checker version of the restarted servers, so their later runs ended at the deadline. Later histories ran from a copy of the source.
- The first cancellations had no `Content-Length`, and got 411. The histories with seed 1, and PostgreSQL's with seed 2, therefore test none.

Not tested: power loss, a full disk, network partitions, poolers, stores above a few MB, and more than two servers.
