# A full disk makes a search that is short of memory wait

- **Found by.** An independent stress test.
- **Symptom.** Six workers of 128 MiB proved a partitioned search in 17 s. With full disks it was unknown by `deadline` after 100 s.
- **Cause.** A minority of the workers was suspended for its disks, and the others lacked memory. No epoch started, so no further disk could fail, and the search never went on without checkpoints.
- **Fix.** A search that needs memory while a worker is suspended for its disk takes that worker back, and saves no checkpoints while any disk is suspended.
- **Cost.** Such a search starts again, and again if it loses a worker. The case now takes 35 s, in one run on a loaded machine.
- **Test.** `test_a_search_that_needs_the_memory_of_a_worker_with_a_full_disk_saves_no_checkpoints` in `tests/cluster/partitioned/test_simulation.py`
