# The order of publications

## Problem

The documented CI job publishes a component after each merge, and the page advised running a failed job again. Publishing commit 1,
commit 2 and commit 1 again left commit 1 in the head, with exit code 0. Every later pull request was then checked against a model that
production no longer had. `concurrency` and `resource_group` order only jobs that wait at the same time.

## Options

| Option | Why not, or why |
|---|---|
| The job skips itself unless its commit is the branch's tip | Protects no job that users have already copied. It needs credentials for `git ls-remote`, and a job can pass the test and then stall. If the tip's job fails, nothing is published |
| The CI system's run number | Differs between systems, and restarts when a workflow is renamed |
| The number of commits (`git rev-list --count`) | Wrong in a shallow clone, which is the default of both systems |
| The commit time alone | A rebase gives several commits one second, and clocks differ |
| Refuse files that were in the head before | Refuses a deliberate revert |
| **Ancestry, then the order of earlier publications, then the commit time, on the server** | Chosen |

The commit object names its parents even at depth 1, where `git log` shows none. With that, the time decides only about a commit that was never
published and is at least two steps from the last one. The documented jobs fetch 50 and 20 commits, so they rarely need it. A time far in the future
[is ignored](bug-slow-clock-reordered-publications.md), or one wrong clock would block its component for good.

The first plan kept the commit in the component's row. A removal deletes that row, so an old job would have brought the component back. The commit is therefore in
`publications`, whose rows never change. The check reads them after the head, and the save requires that head's version, so no publication falls between the two.

The released jobs send `--label commit=SHA`. The server takes that label as the commit of an earlier client, and finds the commits of publications from before the
upgrade through the labels of their runs. So the released jobs and clients are protected against a repeated job without any change.

A publication without any commit is accepted [unless a commit has replaced its files](bug-replaced-files-without-a-commit.md), and does not count as a later one. The stricter rule would refuse `git checkout .` followed by `publish` on a laptop.

The refusal is 422, since clients read 409 as missing content. `publish` exits 2, because 0 promises that the files are in the head.

## What remains

Two commits of one second, neither of which a shallow clone shows to be the other's ancestor, were taken in the order of their first publication. The second is now refused.
