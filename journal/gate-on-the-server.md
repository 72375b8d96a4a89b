# The server compares and renders a gate

## Problem

Under a burst on the tangled company, 18 `submit` processes had not ended 250 s after the last one started, although their deadline was 100 s.
One run at a time, on seed 811 and a busy machine, showed two causes.

- **The client.** Its report has 315 MB (the ordinary one 85 MB). For an edit with a new send, or with a step that moves, the comparison downloaded all of it to follow the paths
  from the edited input: 6 to 11 CPU-seconds for three of the first four edits. A run that its deadline stopped before planning differs from its base in every service, so its
  client decoded the whole base too, only to print "incomplete". Nothing limited either.
- **The planner.** With a deadline of 15 s and 24 runs on two planners, 23 ended within 28 s, and one after 51 s. Its check of the rollout listed the blockers of every obligation one by one, for 17 s
  in one call that saw no deadline and held every other run of that planner.

The first guess was the planners' queue, since overdue runs still plan for a second. The queue drained as designed.

With both fixed, the benchmark still had not ended after 240 s, with only three cores busy. The third cause was the decisive one, and only 2 of 112 edits of seed 7412 showed it: a removed forward, whose
model of both releases gives 4,200 obligations new blockers. For each of those issues and each hazard of the base, `rollout/attribution.py` walked all routes from the hazard's sender. Neither edit had ended
after 50 s, and each held a planner with all its runs. Now the targets are tested before the route, each sender is walked once, and a new blocker is one issue. Two wrong guesses cost a run of the
benchmark each: the static analyses of the rollout, and crashing planners. Running every edit through one planner with stub proofs and an alarm found it in two minutes.

## Options

[An earlier entry](client-latency.md) rejected rendering on the server, because of its event loop and because the output would depend on the server's release. The first is solved by
processes. The second costs nothing: the findings come from that release already.

| Option | Result |
|---|---|
| A compact graph of sends as a member of the report, which the client downloads | Not built. It removes the whole report, but leaves the excerpt (2 MB for an edit that adds a collision) and 100 ms of imports |
| The planner compares, and stores the result with the run | Not built. `report` takes any base and any format, so the other path would stay, and planners are the scarce processes |
| Threads of the server | Rejected: a comparison holds the interpreter lock for up to seconds |
| **Child processes of the server, with the pages in memory** | Chosen. They start on first use, and load a large base as soon as anybody reads it |

A renderer asks its server for the chunks that it lacks, so only the server reads the store. What the comparison needs of unchanged services is an *outline*, decoded once for each chunk: 0.25 s for the ordinary
company and 0.8 s for the tangled one. SARIF, JUnit and HTML list unchanged obligations, so the client still renders them, and they cannot occupy a renderer.

## Each change's own gain

CPU time, on a busy machine. The outputs were byte-identical.

| Change | Ordinary, 16 edits | Tangled, 5 edits |
|---|---|---|
| Before: the whole client | 0.19 to 2.0 s | 0.6 to 12 s |
| The client after it, with `report` | 0.07 s | 0.08 s |
| The renderer, with outlines | 0.004 to 0.41 s | 0.4 to 3 s |
| Edges kept between runs, and only the difference of two path counts summed | 0.005 to 0.23 s | 0.5 to 1.9 s |
| Sets of blockers compared as sets of indexes, and unchanged services read from their chunks | not measured | 0.2 to 0.8 s |

Up to nine tenths of a report are digests of steps that only a comparison reads. The other formats now drop them before decoding (`report/abridging.py`). The web report of the tangled company had been
323 MB, and had taken 13 s on a thread of the server.

The client's imports take 47 ms, none more than 3. Opening files without file objects gained at most 3 ms of 15. An interrupt during the import of msgspec's extension ended the client with a segmentation fault, so
even a progress line does without it.

## The deadline

`submit` gives up on a comparison at its deadline, but no sooner than 10 s after the run has ended. It does not give up on the run: a server extends that after a fault or an outage of the store, and a
late answer is better than none. The comparison goes on, and an equal request gets its result.
