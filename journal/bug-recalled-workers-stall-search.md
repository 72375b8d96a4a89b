# Another team's run stalled a search that needed all its workers

- **Found by** an independent test of the service, by a model, without any fault.
- **Symptom.** A search that six workers prove in 22 s stood still for 60 s after a run of 10 s had arrived, and ended as unknown by `fault`. The recalled workers reached neither run.
- **Cause.** A recalled worker was released only once others held its partitions, which they had no memory for. It took no part either, and its grant kept the scheduler from granting it again.
- **Fix.** A search that lacks memory releases its recalled workers, whose disks keep their partitions. It then waits for workers until its deadline, and not only for 60 s.
  The case is now proven in 35 to 41 s, in six of six runs.
- **Option.** Ignoring the recall finishes the first search sooner, but lets one submitter hold the long slots for hours, and a draining worker must leave anyway.
- **Cost.** Two searches that each need most of the memory delay each other until the one that has lent nothing gives up after 60 s.
- **Test.** `test_a_search_releases_recalled_workers_that_it_needs_and_awaits_their_return` in `tests/cluster/partitioned/test_simulation.py`.
