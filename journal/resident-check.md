# `check` leaves a resident process

## Problem

`check` of the company after an edit should take a second. It took 8 to 14 s on a busy machine, with every snapshot in the cache.

| Part that any new process pays | Seconds, idle |
|---|---|
| Importing the checker | 0.5 |
| Starting the workers, which import it again | 0.6 or more |
| Decoding the loader's snapshot (31 MB) and the pipeline's (130 MB) | about 3 |

The first two alone pass the target, so no better snapshot can meet it. [Two earlier entries](model-loading.md) had declined a resident process, because
`check` should leave nothing running.

## Options

| Option | Result |
|---|---|
| Smaller snapshots, read by service | Not built: see above |
| `check` starts `cluster up` and submits | Not built. It adds a store, tokens and HTTP to a local command, and its errors would differ |
| A process that runs the whole command on the caller's descriptors | Rejected: `--base <(git show ...)`, the umask and the working directory belong to the caller |
| **The command forks at its end. Later ones read the files and write the output, and the fork does the rest** | Chosen. The first command is unchanged, and the fork starts warm |

## What keeps it harmless

- **One for each user,** not for each model or cache: twenty commands with their own cache directories must not leave 60 GB behind.
- **Any doubt ends it:** other settings, another checker version on disk, a deleted cache, little free memory, an exception, an interrupted command. The command then runs alone, as before.
- **None in CI,** where no second command follows, and none for a model below 1 MiB.
- **No verdict depends on it.** Its memos are those that a planner keeps, and a test compares its output with that of a command on its own.

It writes results to the cache, but no snapshot or report: writing those took longer than the run.

## Result

On 32 idle cores, `check` after an ordinary edit has a median of 1.05 s, and 0.42 s with `--base`; the worst of 21 edits took 4.9 and 2.4 s. Without the process, three edits took 3.1 s at the median.
Each series had other edits. An edit of a comment takes 0.25 s.
