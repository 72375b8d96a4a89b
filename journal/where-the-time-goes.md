# Where the time goes

[A later entry](independent-companies.md) has the tables for independently written companies.

The question, for one idle machine of 32 cores: at full size, do the workers and planners compute or wait, for what, and what ends last?

```sh
python -m benchmarks.pull_requests --seed 8302 --sample 0 --profile --output FILE [--flows | --tangled]
python -m benchmarks.time_profile FILE
```

One run of each shape at `cdda662d`, on a new seed: 420 services, `cluster up` with 30 workers, on a virtual machine with 32 AMD EPYC cores. The host took at most 5 CPU-seconds
from a phase. Figures are seconds. A "machine" is a worker process. The last section has the first table, on another seed.

| | Ordinary | Flows | Tangled |
|---|---|---|---|
| **Empty cache** | **157** | **37** | **59** |
| The same at `0c248915`, which no longer stops the check of a resolved key early | 153 | 50 | 67 |
| Limit by work: all CPU-seconds ÷ 32 | 88 | 22 | 34 |
| Limit by the longest check: 1 s of loading, its worker time, 1 s of output | none: it spreads | 24 | 27 |
| The first check ends | 3.7 | 2.2 | 2.5 |
| 50%; 90%; all of the workers have finished | 150; 150; 150 | 26; 31; 32 | 41; 43; 50 |
| Long tail, from the 90% to the last; then evaluation, report and download | 0; 7 | 1; 5 | 7; 9 |
| Workers up to the 90%: computing; in the kernel, which includes sending; runnable; on disk | 57%; 1.3%; 2%; 0% | 68%; 0.6%; 4%; 0% | 70%; 0.7%; 4%; 0% |
| Waiting: for the planner; for other workers | 3%; 37% | 6%; 22% | 10%; 16% |
| Checks; those of over a second, and their share of the workers' CPU | 11,484; 380, 91% | 11,193; 240, 73% | 15,226; 340, 70% |
| MB over TCP; written | 591; 781 | 518; 420 | 640; 412 |
| The last check: queued; ran; its worker time | 10; 122; 1,427 | 3; 21; 17 | 5; 29; 25 |
| **Pull requests,** 2 a second with a burst of 10: p50; p99 | **0.55; 12.6** | **0.33; 3.0** | **0.96; 7.2** |
| Limit of the p50, [by parts](pull-request-path.md#roofline) | 0.13 | 0.13 | 0.13 |
| Client, up to the admission | 0.13; 0.28 | 0.08; 0.11 | 0.10; 0.21 |
| Queue; then the wait for a planner | 0.004; 0.03 and 0.001; 0.01 | 0.003; 0.01 and 0; 0 | 0.003; 0.01 and 0; 0 |
| Load | 0.015; 0.64 | 0.012; 0.10 | 0.011; 0.23 |
| Plan | 0.14; 4.3 | 0.10; 1.1 | 0.36; 2.4 |
| Cache look-ups | 0.004; 0.08 | 0.003; 0.02 | 0.003; 0.03 |
| Evaluation | 0.013; 1.2 | 0.012; 0.32 | 0.07; 0.65 |
| Checks and the commit of their results | 0.009; 2.1 | 0.002; 1.5 | 0.014; 1.3 |
| Report | 0.024; 1.8 | 0.015; 0.24 | 0.08; 1.5 |
| Rollout | 0.001; 0.40 | 0.002; 0.08 | 0.002; 3.2 |
| Commit of the report | 0.007; 0.05 | 0.004; 0.02 | 0.009; 0.06 |
| Comparison, download and exit | 0.05; 2.3 | 0.03; 0.51 | 0.15; 2.4 |
| A check's mean time in the queue; running | 0.07; 0.11 | 0.003; 0.04 | 0.003; 0.03 |
| Idle share of the machine | 73% | 90% | 79% |
| Planners: computing; in the kernel; runnable; on disk; waiting | 11%; 4%; 0%; 0%; 85% | 7%; 1%; 0%; 0%; 92% | 17%; 5%; 0%; 0%; 79% |
| Workers: computing; waiting for planners; for other workers | 15%; 59%; 23% | 5%; 75%; 21% | 7%; 79%; 14% |
| The slowest run, and why | 14: checks after an edit of a topic | 8: checks of a wide handler | 9: rollout 5.4, report 1.5, plan 1.5 |

**How it is counted.** A server logs the phases of each run, and each check of over a second. Every 0.25 s the benchmark reads each process's user and system time, its time in the run queue,
and whether a thread is blocked on disk. The rest is waiting: for other workers while the scheduler has unfinished checks, and otherwise for a planner. Sending is bounded by the system time. The planners' shares
include their forks. Both limits of the empty cache take today's cost of a check as given; the bytes alone would allow about a second.

**Why the last were last, and what stands in the way.** It was more work each time, and never a slower core or a fault.

- The ordinary empty cache ran one check alone for its last 73 s: recoverability beside three peers, one of them a continuation, which only the kernel covers. Its seven searches spread over 12 workers on average, and
  end at a limit. Half of the workers' time went to that check. It also exceeded 70 s on one core at `a08ba34c`.
- The other two are within twice their limit by work at `cdda662d`, and end with one solver task of a faulty wide handler. [No order of the checks](order-of-checks.md) shortened that. Then the planner works alone for 4 to 7 s.
- No pull request waits in a queue any more, and the machine is mostly idle. Its time is a chain of steps on one core each: the client, the plan, the report, the comparison.
  [The client and the comparison](pull-request-path.md#small-changes) alone take 0.11 to 0.25 s, against a target of 0.2 s.

## The first table

One run of each shape at `8ad6b06e`, with seed 8101: 420 services, `cluster up` with 30 workers and 8 planners, on a virtual machine with 32 AMD EPYC cores. The host took at most 22 CPU-seconds
from a phase. Figures are seconds. A "machine" is a worker process.

| | Ordinary | Flows | Tangled |
|---|---|---|---|
| **Empty cache** | **108** | **91** | **79** |
| Limit by work: all CPU-seconds ÷ 32 | 57 | 57 | 48 |
| Limit by the longest check: 1 s of loading, its worker time, 1 s of output | 73 | 61 | 51 |
| First check starts; planned and evaluated | 7; 22 | 6; 24 | 10; 33 |
| 50%; 90%; all of the workers have finished | 67; 75; 102 | 66; 72; 83 | 61; 63; 69 |
| Long tail, from the 90% to the last; then evaluation, report and download | 27; 6 | 11; 7 | 6; 10 |
| Workers up to the 90%: computing; in the kernel, which includes sending; runnable; on disk | 72%; 1.1%; 3%; 0% | 76%; 0.5%; 3%; 0% | 68%; 0.8%; 4%; 0% |
| Waiting: for the planner; for other workers | 9%; 14% | 8%; 12% | 17%; 9% |
| Checks; those of over a second, and their share of the workers' CPU | 11,575; 318, 72% | 11,244; 375, 79% | 15,486; 322, 72% |
| MB over TCP; written | 555; 788 | 549; 392 | 648; 406 |
| The last check: submitted at; queued; ran; its worker time | 21; 12; 70; 71 | 24; 10; 50; 46 | 35; 6; 28; 42 |
| **Pull requests,** 2 a second with a burst of 10: p50; p99 | **0.65; 12.8** | **0.64; 11.9** | **5.7; 26** |
| Limit of the p50, [by parts](pull-request-path.md#roofline) | 0.13 | 0.13 | 0.13 |
| Client, up to the admission | 0.13; 0.46 | 0.10; 0.25 | 0.12; 0.24 |
| Queue; then the wait for a planner | 0.005; 0.04 and 0; 0.04 | 0.003; 0.03 and 0; 0.32 | 0.007; 4.8 and 1.4; 4.4 |
| Load | 0.015; 0.29 | 0.011; 0.55 | 0.013; 0.24 |
| Plan | 0.18; 2.1 | 0.13; 3.8 | 1.3; 8.3 |
| Cache look-ups | 0.005; 0.32 | 0.004; 0.25 | 0.17; 3.8 |
| Evaluation | 0.013; 0.32 | 0.020; 2.0 | 0.15; 0.93 |
| Checks and the commit of their results | 0.02; 11.8 | 0; 2.4 | 0.12; 13.7 |
| Report | 0.027; 1.4 | 0.020; 1.0 | 0.21; 3.3 |
| Rollout | 0.004; 0.20 | 0.003; 0.25 | 0.004; 8.6 |
| Commit of the report | 0.009; 0.11 | 0.008; 0.09 | 0.014; 0.07 |
| Comparison, download and exit | 0.06; 0.64 | 0.04; 1.2 | 0.21; 2.0 |
| A check's mean time in the queue; running | 0.020; 0.14 | 0.002; 0.09 | 0.001; 0.04 |
| Idle share of the machine | 76% | 85% | 63% |
| Planners: computing; in the kernel; runnable; on disk; waiting | 18%; 4%; 2%; 0%; 76% | 20%; 4%; 0%; 0%; 76% | 44%; 13%; 1%; 0%; 42% |
| Workers: computing; waiting for planners; for other workers | 14%; 56%; 27% | 7%; 45%; 48% | 6%; 76%; 17% |
| The slowest run, and why | 14: one check of a wide handler | 40: the same | 30: rollout 8.6, plan 7.2, report 4.3 |

**Why the last were last.** Never a slower core or a fault.

- In an empty cache, more work and a late start. The last checks are those of faulty wide handlers, whose solver tasks run one after another on one core. Each was a second check of the same goal, which
  is submitted only after the first evaluation, and then waited in the backlog.
- In the ordinary and the flows company, the slow pull requests wait for the same checks, while 30 cores are idle.
- In the tangled company, all 8 planners are busy. The seconds of its cache look-ups and checks are those of another run that is being planned in the same process.
