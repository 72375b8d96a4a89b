# A documented CI job passed because it found no base

- **Found by** an independent test of the clients.
- **How it showed.** A pull request removed a provider's key and opted out of `idempotency`. The jobs for one repository exited with 0 if git refused the checkout
  ("dubious ownership" in a container), if the clone lacked the target's commit, or if they ran in a subdirectory. Without a base, no weakening and no rollout is seen.
- **Cause.** "No base" was the result of every path through the loop that found none. `for commit in $(git rev-list ...)` hides the failure from `bash -e`, and the base's path ignored the working directory.
  Three more inputs took that path: a `models/` that git does not track, a submodule with `update = none`, and a link to a directory outside the repository, which dangles in the base's worktree.
- **Fix.** A job has no base only if git has shown that a commit lacks `models`, or the client that it has no model file. Each git command's failure exits with 4.
  If the client refuses the files of every base, the job passes the first of them to `submit --base`, which already tells an empty base from an unreadable one.
- **Rejected.** A command that finds the base, which would replace the loop. It is a new feature, and the jobs that users have copied would not call it either.
- **Cost.** Two more git commands. Users must copy the jobs again.
- **Tests.** `test_job_fails_if_it_cannot_read_the_base` and `test_job_in_a_subdirectory_finds_its_base` in `tests/report/test_ci_jobs.py`.
