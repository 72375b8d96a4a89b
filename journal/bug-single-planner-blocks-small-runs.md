# Bug: the cold load of the only planner blocked small runs

- **Found by** earlier measurements, by a model ([stalls](bug-open-service-stalls.md)).
- **Cause.** A load holds the planner's only thread, and large runs filled the planning slots.
- **Fix.** While every planner loads a large model from a cold start, the server claims small runs, and gives each a temporary planner. These use the slots of isolated
  planners, so the limit on processes is unchanged.
- **Cost.** Each such run starts a process.
- **Test.** `test_small_run_passes_the_cold_load_of_the_only_planner` in tests/service/test_planners.py.

## The deadline still excludes the queue

Nothing was built. A run that is overdue in the queue could be claimed beyond the execution slots, and ended on its cached results. That needs the same planning as a whole run,
and the planner is what a backlog waits for. The run would end no sooner, with exit 4 in place of a verdict, and its retry would lengthen the queue.

## A server's memory grows with each run: not a leak

A flood had shown 3.5 KiB for each run. Over 2,000 runs of distinct models, `tracemalloc` found 6.2 kB for each, mostly in the caches of report pages and of manifests, which
were not yet full. With those caches and two others made small, the server had 293,546, 293,333 and 293,210 allocated blocks after 2,000, 4,000 and 6,000 runs on SQLite.
Memory outside Python's allocator was not measured. The test is `test_server_keeps_nothing_of_an_ended_run_outside_its_bounded_caches` in tests/service/test_overload.py.
