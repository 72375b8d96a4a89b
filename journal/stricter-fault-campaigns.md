# Three loosened checks of the fault campaigns

- **Problem.** A review of the tests' history found three changes that could hide a bug.

| Change | What it could hide | Now |
|---|---|---|
| Each of up to 100 resubmissions had its own 300 s | A service that stays slow after the faults | All of them share 300 s. On two cores, 29 took 6 s |
| "no valid token" counted as a revocation | A lost token | It counts only after an attempt that failed otherwise |
| The fleet only printed the exceptions of servers and planners | A crash that a retry hides | A `KeyError` or the like fails the campaign |

- The fleet also has three gate clients again. One campaign on SQLite, with killed planners and 387 runs, passed these checks and broke no promise.
- **Rejected.** Counting the resubmissions within the 300 s of the recovery, as at first. They are new work, and on slow cores the checker then blamed runs that had long ended.
  Failing for every logged exception: a lost connection is logged as one.
