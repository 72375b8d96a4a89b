# A candidate that dies in its promotion

## Problem

An independent test, by a model, paused the leader until a promotion was permitted, resumed it, and killed the candidate. Every submission got 503 until the
candidate returned. No run was lost. Both survivors kept their fences, since neither got the new timeline.

## What the fences are for

They do not protect commits; the vote does. They keep a deposed *primary* from taking the key again without a vote, and they keep two promotions of one generation from
using one timeline number, which `pg_rewind` and the comparison of disks would take for one history.

## Options

| Option | Why not, or why |
|---|---|
| Let the fences expire | A clock would decide, and the number would be used twice |
| Write the fences after the promotion | Reopens the window in which the old primary renews its key |
| A cold start of the two survivors | They would have to trust that neither disk is old |
| **Move the fence to the candidate, and skip its number** | Chosen |

A survivor reads its fence, and then both statuses. Both must be caught up, be standbys without a stream, have replayed all their WAL, and lack the history file of the next timeline.
One etcd transaction, conditional on the revision of both fences and on the absence of the leader key, deletes both fences, fences the candidate up to its own timeline, and records that
timeline. The next candidate writes a history file for it that forks before any position. No standby follows such a timeline, but PostgreSQL numbers the next one after it.
That was first tried on a stock PostgreSQL, together with the rewind of the dead candidate.

A node of an earlier release would not skip the number, so it never reports that it can. The new fences hold the skipped number, or the returning candidate would delete its own.
The file is written last, because PostgreSQL refuses to start as a standby beside it; an inspection already handles that.

In a cold start, both promotions rank as the end of their common timeline, in one epoch. The higher number wins, and only that one can have confirmed a commit.

## A wrong guess

With all that, the test still failed, because etcd had no quorum. The resumed leader had restarted: the voter still reported that both standbys suspected it, since its loop was waiting for the paused
node's reply. A restarted node cannot vote. A standby that already follows a successor therefore no longer reports its suspicion.

## What remains

- A voter that had fetched only the history file needed [a further step](bug-voter-with-only-a-history-file.md).
- After a skip, Patroni rewrites its key `history` each second, because the last entry is not the previous number.

Tests: the two with `candidate` in their names in `tests/store/test_partial_faults.py`.
