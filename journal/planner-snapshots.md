# A new planner starts from a snapshot in the store

## Problem

A planner on a new or restarted server planned the whole base before its first answer: 40 to 60 CPU-seconds for the generated company. Forks of a warm planner help only on a server that has one.

## Options

| Option | |
|---|---|
| A table for each kind of value, read by service on first use | The only one whose first answer does not depend on the size. Every look-up of the planner would become asynchronous, or block on the store. Not built |
| The snapshot that `check` already writes, in the result cache | Chosen. It has the decided graph, the lints' reads and the report's parts. Profiles, plans and checks are proxies that are built on first use |
| A new table | It needs a migration, and a policy for eviction that the result cache has |

A snapshot is stored in parts. It is listed under the checker version and the least hash of the model's file names, which few edits change, so a base finds the snapshot of an earlier base. Any snapshot gives the same report, since the planner treats it as a parent.

Only planners write these entries, under keys that no request can name. The unpickler also admits only the product's data classes and a few containers. A run that has crashed planners twice ignores the snapshot.

## Results

One process on a busy machine, ordinary company, seed 1.

| | |
|---|---|
| Size | 20 MB compressed, 220 MB raw |
| Writing it | 3 s |
| Restoring it | 2.2 CPU-seconds |
| The first edits, which build their proxies | 1 to 4 s more than in a warm planner |

Writing takes as long as planning a few percent of the services, so a snapshot is replaced only once 3% differ. Models under 500 kB get none.

## Left

Restoring is linear in the size of the model.
