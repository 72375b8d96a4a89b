# One rule for which store a server may serve

## The problem

Kills, pauses and cuts lost nothing in 5,566 recorded runs, but an operator's procedures did. Nine scripts of an independent test, by a model, lost a confirmed write or stopped an intact store.
Each had the same cause: whether a log belongs to a store, and whether the store has all of it, was inferred from something that a backup copies or omits.

| Inferred from | What went wrong |
|---|---|
| The log's default path, which depends on the URL | [A move dropped every write after the backup](bug-move-dropped-later-writes.md) |
| The rows of `log_keepers`, which a backup omitted | [A new server answered from the backup](bug-new-server-answered-from-backup.md) |
| A shared directory | [Two stores confirmed writes](bug-rolling-move-served-two-stores.md) |
| The identity, which a backup copies | [`admin` on a copy changed production](bug-admin-changed-another-store.md) |
| The flag `is_reset`, which a backup copies | [A plain restore discarded a log](bug-plain-restore-discarded-log.md) |
| One identity of two | [A restored store could not be rebuilt](bug-restored-store-could-not-be-rebuilt.md) |
| The name of a server | [A failover did not wait for its log](bug-failover-did-not-await-a-log.md) |

## The rule

A server answers only from a store that has every confirmed write of its history, or that an operator has set back explicitly. Two questions decide that, for servers and for `admin`.

1. **Is it this history?** The store has one of the identities that the log has seen (`identities.py`). Otherwise it must be empty, or have been reset after the log was last used.
2. **Has it every log?** Each row of `log_keepers` names this instance of the store (`instances.py`). A backup and every checkpoint keep those rows. A restore, or any evidence of a rollback,
   marks them so that no timeout, name or other server can confirm them: only the log itself, or `accept-loss`.

A directory is also locked for the instance that its servers use, so it never serves two stores.

## Options

| Question | Rejected | Chosen, and why |
|---|---|---|
| Tell a staging copy from a move? | "The original's servers still run on this machine, so this is a copy." A move that starts the new server first looks the same, and would lose the writes in between. On another machine nothing differs at all | The operator says it: a copy needs `--discard-later-writes`. This changes a documented procedure, and the script that showed the fault of `admin` needs that option now |
| A default directory that does not depend on the URL? | It would move the logs of existing deployments, and two stores of one machine would share it | The backup names each log's path, and a server merges those that it can read and that no other store uses |
| Where do the rows go in a backup? | A further table, or a new schema: 0.2.0 would refuse the file after a downgrade | The header, whose unknown members 0.2.0 ignores. For its own backups, the writers of recent segments stand in |
| A server that stopped cleanly? | Deleting its row: a backup of a stopped service then names nobody, and the service can continue after it. Keeping it for ever: each removed server blocks each later restore | Its row stays for an hour beside a running server, and counts only if the store is replaced. A server that ran through the replacement knows that it stayed down |
| A running server after a restart of PostgreSQL? | Trusting it, as before: one that was cut off served a snapshot | It waits for the servers that the store lists as running. A failover changes the timeline, and still does not wait |

## Wrong guesses

- **The check twice a second suffices after a restart.** A publication passed in that half second, since the check of each transaction compared the timeline but not the start. It now has both.
- **A log that was not written after a reset is obsolete.** An idle production log then looked obsolete to a staging copy. The time of its last use counts now.
- **A checkpoint has the tokens of `admin` soon enough.** A test stopped the server 0.4 s after `create-token`, and lost the token with the store. `admin` now waits for a checkpoint on every kind of store.

A second independent test, by a model, found eleven faults in the first two versions. Each has a test now.

| Fault | Fix |
|---|---|
| A second restore of a move's backup named only the first default directory, and dropped all writes since the move. `admin` on the old store also stopped the new one | A server enters itself in each checkpoint that it takes over. That leads a later restore to it, and makes `admin` refuse the old store |
| A revocation while no server ran was only in the store and in the log of `admin` | `admin` saves it in the servers' checkpoints on its machine. From another machine it can only warn: to refuse a revocation would be worse |
| A reset under another URL used no old log, and so revived tokens | The restore itself repeats the revocations of the logs that the backup names |
| A returning log removed a later policy | It restores one only if the store had not reached its version |
| A new PostgreSQL looked like a former primary, since a table gets the same identifier in each new cluster | A server compares the system identifier. The first fix looked for a row of an earlier instance, and so served a former primary that had only been paused |
| A cloned disk has the identifier of a log, so a restore did not wait for the clone's server | A log has an empty file for each of its servers, which a clone or an old copy lacks |
| A log that was deleted under its server came back without its identifier, and was then awaited for ever | The server writes the identifier again |
| An earlier log that is read-only blocked the move | The move continues without the entry of the successor, and asks for a new backup |
| After a downgrade, 0.2.0 waited for the row of a stopped server | That row has an empty `store_instance` |

## What no rule can fix

- A server that no backup, snapshot or started log has ever listed, or that was down for over an hour and then ran alone. The surviving disks have the same bytes with and without its writes.
- A snapshot that is put back with a new timeline under synchronous replication, while a server is cut off and the only other one dies. That server sees an ordinary failover. The same holds for two old disks of the replicated store,
  unless a log knows a later count: then the wait has no timeout.
- The standby of a PostgreSQL that stops waiting for it never learns that. A server that [has seen it](bug-fallback-to-asynchronous-commits.md) waits after the failover, but no other can. To assume the worst would need an operator after each failover that kills a server.
- A server of 0.1.0 that starts after a policy was set ignores it, and the first build ignores the scopes of tokens. `set-policy` refuses while one runs, but no row changes what their code reads.
- A run that two tables lose together leaves no trace in the store. Only a comparison with every log finds it, which a request cannot wait for.
- After `accept-loss`, a returning log cannot restore its heads: later publications were decided without them. Its publications are [replayed](bug-returning-log-lacked-publications.md) instead.
- Once a backup has let the servers delete their segments, the store and that backup are the only two copies. To keep a third would make each log as large as the store.

## Cost

- A restored store answers only when every listed server has started, or after `accept-loss`. That includes a backup of a stopped service that is restored on new machines.
- If a server dies for good within about 11 s before PostgreSQL restarts, the running ones need `accept-loss`. Before, only starting ones did. An answer in that state can be wrong, so the refusal stays.
- `admin` with a log of its own returns up to 0.5 s later. A server on an asynchronous PostgreSQL starts up to 1 s later, or 3 s beside a dead one.

## Test

`tests/service/test_operator_procedures.py` and `test_failovers.py` have the cases. `test_operator_sequences.py` runs seeded sequences of backups, restores, moves, resets, downgrades, lost logs, stops and kills
on three servers, and compares every reply with a record. Seeds 0 to 13 passed, with ten steps each. A downgrade is simulated there, by writes without a log.
