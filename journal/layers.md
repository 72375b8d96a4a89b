# Choosing the layer, and finding every finding

## The problem

Three layers can decide a check, and each is slow where another is fast. A check must also report all
of its findings, although a search that stops at the first violation is far faster than one that does
not. All times are CPU times on a machine that other work kept busy.

## Kernel or solver

The choice must not depend on time, as a resumed check has to make it again, and a limit's unknown is
cached.

| Rule | Result |
|---|---|
| The kernel first, up to 3,000 leaves for each list of inputs | Right for narrow handlers. On wide ones each leaf is large: the trial took 29 of 31 s on `wide_booking`, and 37 to 46 s on `perform_reimbursement_bug`. |
| Also at most 300,000 states for each list, and 2,000,000 for the check | Wrong guess. Narrow handlers with absent facts have 0.3 to 5 million states, which the kernel searches at about a million a second, while the solver took 3 to 10 s for each search. The 130 checks with may findings of half a narrow company took 146 s. |
| The solver at once above 14 `if` steps; otherwise the kernel, up to 5,000,000 states | Chosen. Together with the two changes below, those 130 checks took 112 s. |

Raised bounds first went to the kernel without a limit on states, since the solver times out on hot
operations. But `retries: 2` alone then kept four checks of a narrow company busy for minutes.

The 30 slowest checks of that company (seed 1) were then run on the solver alone. It was about as fast as the
kernel at 2.5 million states for a search, two or more times faster above 5 million, and up to 12 times slower
at half a million. `retries: 2` took 2 to 5 s. So the trial now ends at 1,000,000 states for a list, the solver
takes only the lists that the trial has not covered, and bounds count as small up to 8 attempts. With the
skipping of covered lists below, 56 sampled checks took 92 s, against over 119 s.

## A result for each list of inputs

| Option | Result |
|---|---|
| The scheduler looks up each task in the store | Not built. Workers and the scheduler have no store, and each search would wait for a query. |
| A memo in the scheduler | Not built. It is lost in a restart, is not shared between servers, and does nothing for `check`. |
| A cache of the solver's queries by their text | Not built. It is sound by construction, but the formulas would still be built. |
| The pipeline sends the lists of the operation's last check with the task (chosen) | One more look-up and one more entry, for wide slices only. |

The key of a list leaves out the peers that are not in it. It holds what the analyses of the whole slice derive
from them, so a new analysis that reads another peer changes the key. The same lists serve within one check,
after a finding. CPU seconds for whole models, in one run each:

| Work | Without | With |
|---|---|---|
| `create_refund_fix` after an edit of the peer `edit_refund` | 30.7 | 14.8 |
| `buy_shipping_label_bug` | 66.8 | 59.4 |
| `tracker_update_bug` | 82.7 | 85.9 |

So skipping within a check gains little: the first violations are in the first lists, and the last search
dominates. Removing the steps of a wide peer that cannot influence a goal was considered and dropped, because
rules prove nearly all goals of narrow peers.

## Findings

Each search stops at a violation, whose key is then closed. The alternatives for the order were a must
loop followed by a may loop, which always costs two exhaustive searches, and a may loop whose traces are
replayed under must, which needs a must search only after a trace that does not replay. The second was
chosen.

- A dropped input is a finding on each target of the operation. The same trace is replayed with the key
  closed before any new search, which closed up to four keys for one search in the checks that were
  profiled.
- Facts that add a dependency, such as a callee's result replay, were first tried away before the loop and
  again after it, which repeated the exhaustive search. They are now withheld until a violation fails to
  replay with them.
- The search for an execution that needs fewer absent facts ran again for each finding, although a search
  without a violation stays so when more keys are closed. It is now remembered, and is skipped where the
  solver would run it (2 to 3 s each).

These three were measured only together.

## Planning

The analysis of sent values and the nullable fields of each goal took half of a cold plan of the company
(8.9 s with every result cached). Plain sends now skip the analysis, a round repeats only the operations
that read a changed column, and an operation without `null` is recognized from its encoding: 5.8 s. Checks
are shared between the plans of a service, and slices no longer name the outboxes of a topic with several
sources. Both come from the prototype on overload, which measured 78% fewer look-ups and 54% fewer checks.

## The main job before the kernel's repair

At `312110a`, with seed 4217 and one run: an ordinary edit took 0.89 s (p50) and 100 s (p99), an edit of a
wide handler 9.6 s (p50) and at most 65 s, an edit of a comment 0.74 s (p50), the busiest topic 97 and 102 s,
and the empty cache 312 s. The empty cache used 7,847 CPU-seconds and the load 2,944. Every report had
unknowns by a fault of the kernel, which `1c9265b` repairs. The run at `69e6661` has none.

## Findings that share a baseline

Each replay of a trace explored the baseline of its scenario again, 29 times for the eight findings of one
wide handler, and each trace was shortened under may and again under must. One baseline for each scenario, and
trying must first, took that work from 16.8 to 6.7 s under a profiler. They were measured only together. A check that
resumes on another worker still repeats it.

## The main job at `69e6661`, before joined paths and the lazy solver

### Pull requests

The company has 420 services, 8,915 obligations, and one wide handler in ten. The load is 2 runs/s
for 40 s, with 10 runs/s for 10 of them. A time runs from the start of `submit` to its exit. The
commit is `69e6661`, and each figure is from one run with seed 4217.

```sh
python -m benchmarks.pull_requests --seed 4217 --duration 40 --burst-period 40 --sample 0
```

| Work | Target | Measured | Result |
|---|---|---|---|
| Ordinary edit, 153 runs | p50 ≤ 0.2, p99 ≤ 1.5 | p50 0.73, p99 100 | **missed** |
| Edit of a wide handler, 13 runs | p99 ≤ 5 | p50 6.8, slowest 57 | **missed** |
| Edit of the busiest topic, 2 runs under that load | ≤ 3 | 94 and 101, one with exit code 4 | **missed** |
| Empty cache | ≤ 40 | 310. With seed 8871 at `312110a`, not finished in 540 | **missed** |
| A fresh runner installs the client and submits, *busy* | ≤ 5, ≤ 20 MB | 1.9, 2.6 and 2.6, with 4.2 MB, from a local package cache and for an edit already checked | **met** |
| The first `check` that searches, from a wheel, *busy* | ≤ 2 | 0.8 | **met** |
| Ten times the model at 10 runs/s | p99 ≤ 5 | | not measured |

No seeded bug was proven. Three ordinary edits ended with exit code 4 too: two edits of a topic, and a revert.
Of the base's obligations, 169 (1.9%) are unknown, against a target of under 1%.

**Bottlenecks.**

- The workers. The empty cache took 7,552 CPU-seconds, which is 236 s on 32 cores, and the load 2,852.
  An edit of a topic can need over 3,600 checks. An earlier profile of the workers gave 45% to the solver,
  23% to the rules by induction and 16% to the kernel.
- The floor of every run. An edit of a comment needs no new check, and takes 0.53 (p50), of which
  `submit` uses about 0.4 s of CPU to write the whole report as JSON. The rest was not profiled.

#### Against release 0.1.0

Both releases ran on the company of 0.1.0, which has no wide handlers, in three alternating rounds
with the seeds 4217, 6553 and 8871. This release, at `83400fc`, also checks the default requirements.

```sh
python -m benchmarks.pull_requests --legacy --seed 4217 --phases load busiest_topic \
    --duration 40 --burst-period 40 --sample 0
```

| Work | This release | 0.1.0 |
|---|---|---|
| p50 | 0.89, 0.62, 1.12 for edits of a step | 0.28, 0.25, 0.21 for all ordinary edits |
| Slowest ordinary edit | 38, 45, 25 | 2.0, 2.4, 0.9 |
| Edit of the busiest topic under load, seed 6553 | 51 and 75, both failed | 3.1 and 3.6 |
| Empty cache | not recorded | 6.0, 5.6, 4.6 |
| `check` after an edit of a step, with a warm cache: target ≤ 1, **missed** | 6.2 to 9.3 | 2.4 to 3.0 |

This release was stopped after 185 s in each round, before the last phase. Each of its reports had a
miss, and four runs of seed 6553 failed. Two of those were traced to a fault of the kernel, which
`1c9265b` repairs. The rounds were not repeated after it.

### Search

The wide handlers ran at `312110a`, 28 at a time, each on one core with 40 s for a check. A time is the
CPU time for a handler and its peers. Only the times of 9 handlers of each shape were kept, nearly all
of them correct ones. The labels are model-labelled.

```sh
python -m benchmarks.company.wide wide/ --first-seed 73404 --count 36
python -m tests.support.cases --verbose --jobs 28 --seconds 40 wide/
retrycheck check benchmarks/held_back/hot_recovery_points.yaml --no-rules --no-cache --jobs 8
```

| Work | Target | Measured | Result |
|---|---|---|---|
| Wide handlers decided | all | 32 of 36 had their expected verdicts. Three bugs were unknown after 40 s, and one model's labels name an operation that is no obligation. None had a wrong verdict | **missed** |
| Wide in the input | p50 ≤ 1, each ≤ 10 | p50 6.1, at most 12.5 | **missed** |
| Wide in the rows | each ≤ 30 | p50 11.1, at most 34.1 | **missed** |
| Three hot operations at 4, 4, 3, 2, rules off, 8 cores | each ≤ 10 | `hot_recovery_points` 1.3; the other two not finished in 60 | **missed** |
| The kernel on narrow handlers, *busy* | within 20% of 0.1.0 | 28% slower (median of 85 obligations) | **missed** |

In other hot operations, the search for
`race_freedom` is the one that does not finish.

## The main job in between

At `71a3939`, with joined paths and before the lazy solver, an empty cache took 184, 70 and 194 s for the seeds 11, 12 and 13, with
up to 3,700 CPU-seconds. With seed 12, an ordinary edit took 0.24 s (p50) and a wide one up to 21 s. Seed 13 reported a seeded race as
proven. That was the generator's error: every path first updated one shared row, whose lock serialized the faulty steps.
