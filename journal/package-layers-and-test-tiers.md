# Package layers and test tiers

## The problem

The package `plan` had 143 files and six jobs, and the import check could not see inside it. The whole suite was the only documented
way to test an edit. On a machine that others were loading, it took 28 minutes for 18,600 tests.

## Packages

`plan` became `analysis`, `slices`, `relations`, `lints`, `premises` and `planner`, and `semantics/losses` became `lints/losses`. A review
had proposed these moves, and had counted seven imports that would then point upward. One remains, from `semantics.early_inputs` to
`lints.losses.shared_work`, and the import check lists it. The cycles within `solver` and within `rules/induction` remain too.

The alternative was to split after the fixes of wrong answers. Nearly all of those fixes edit these files, so the move came first.

## Tiers

| Option | Why not, or why |
|---|---|
| A directory for each tier | It separates a test from the others of its subject, and breaks the paths in the documents. |
| A marker on each test | It is forgotten, and a parametrized file mixes fast and slow cases. |
| One table of globs, and the fixtures that start processes | **Chosen.** A new test is fast unless it is listed or starts a cluster or a browser. |

The first guess put all of `tests/bugs` into the fast tier. It took 221 s with 4 processes on a loaded machine, so the cases
that end at a limit on states moved to the exhaustive tier.
