# The whole path of a pull request

## Roofline

The median ordinary edit of the company, on 32 idle cores. The measured figures are medians of 173 runs of seed 7601, but those of the client's parts come from single runs on a busy machine. The limits are estimates.

| Part | Measured | Limit | What sets the limit |
|---|---|---|---|
| Starting Python, and the client's imports | about 60 ms | 20 ms | the interpreter, `socket` and `hashlib` |
| Reading and hashing 918 files, 8 MB | about 25 ms | 12 ms | 4,000 system calls, and SHA-256 |
| Three submissions, of which two learn what is missing | about 18 ms | 5 ms | one request and one commit |
| In the service: planner, workers, store | 360 ms | 90 ms | a plan of 40 ms, and the slowest check, 50 ms |
| Comparing and rendering | about 25 ms | 5 ms | decoding the edited service twice |
| All | 550 ms | about 130 ms | |

So 0.2 s is possible only if the service is near its limit, and the client's 80 ms of headroom are the smaller part. The p99 belongs to single searches, which no change of the path shortens.

An empty cache costs the workers 1,410 to 1,850 CPU-seconds. On 30 workers that is 47 to 62 s, so 40 s needs cheaper checks. `cluster up` had left a core to each planner, and now leaves one to four; that
change was never timed alone.

## History

Single runs. Seeds differ more than most changes do, and so does the delay by the host, in CPU-seconds.

| State | Shape, seed | Delay | Empty cache | Ordinary edit: p50; p99 | Client's CPU |
|---|---|---|---|---|---|
| `710beec8` | ordinary, 7411 | 13 | 77 | 1.3; 15 | 0.83 |
| [The gate on the server](gate-on-the-server.md), and reports derived from similar ones | ordinary, 7411 | 263 | 102 | 0.70; 14 | 0.16 |
| The same | flows, 7411 | 357 | 126 | 0.75; 5.5 | 0.13 |
| The same | tangled, 7411 | 486 | 107 | no end after 130 s | |
| `b23c5f2b` | tangled, 7412 | 17 | 79 | no end after 240 s | |
| `b23c5f2b` | ordinary, 7412 | 880 | 97 | 4.0; 45 | 0.16 |
| `bb79ab04`: the attribution of a rollout is no longer quadratic | tangled, 7412 | 30 | 101 | 5.2; 42 | 0.15 |
| `90cc53fe` | ordinary, 7601 | 53 | 73 | 0.55; 4.1 | 0.11 |
| `90cc53fe` | flows, 7601 | 275 | 118 | 0.81; 11 | 0.12 |

The tangled load of seed 7601 ended twice at `90cc53fe`, but a timeout cut the later verification both times. The second run, with a delay of 206, had an empty cache of 134 s and a slowest
pull request of 60 s. The times of the first were not kept.

## Small changes

Each was measured alone, *busy*.

| Change | Gain |
|---|---|
| A run prefers a planner whose last model it edits | `publish` took 5.6 s "after any edit" because the benchmark made three, and each went to another planner that had never seen the component's file names. On a third of the company with 3 planners, the first three took 1.6, 1.1 and 0.5 s, and later ones as long as a pull request |
| Sets of blockers are bit masks in a comparison | 30 tangled edits: 7.6 and 7.9 CPU-seconds before, 6.3 to 6.7 after, with equal output |
| No chunk of obligations in a renderer's cache of services | a ninth of the decodings of services, and no measurable time |
| A cache of wrapped texts | `github` on a third of the company: 0.62 and 0.65 s before, 0.36 and 0.51 after. JUnit: within the noise |
| The cache of report pages grows to the largest report | Ten companies did not fit 128 MiB, and each comparison took over a second. A test counts the reads; it was not timed again here |
| One read for a small file, in the client | 1.4 ms of 120. Not kept |

**What stands in the way of the client.** Of 120 ms before the admission, Python's start takes 17, imports 55, reading 918 files in 458 directories 16 to 25, and hashing 8. Two thirds of the imports are the standard
library. Only a resident process or another language would remove them, and a CI job starts with neither. So the client and its comparison alone use about three quarters of the target of 0.2 s.

The rest of a tangled comparison is spread out: a quarter decodes JSON, a quarter counts exempt paths, and a fifth compares issues.

## Open

- No planner is interrupted within one call, so a call that takes minutes would still hold its runs past their deadline.
