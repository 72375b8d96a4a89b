# Replaced snapshots filled the store

- **Found by** a soak on separate machines, by a model.
- **Symptom.** After 7,800 runs, each store node held 5 GB. Of the 1.7 GB of cached results, which a node has twice, 1.6 GB were 56 snapshots of a planner.
- **Cause.** A new snapshot replaces the listing whenever 3% of the services have changed. The old parts stayed for the 30 days of any cached result. At 600 merges a day, that would be about 40 GB.
- **Fix.** A new listing empties the parts of the one before the last. An empty part already counted as lost, so the cache needs no deletion, and readers no change.
- **Option.** Emptying the last one too saves 28 MB, but a planner that is reading it would start cold.
- **Left.** If two planners replace the listing at once, the parts of one wait for their eviction. The soak was not repeated.
- **Test.** `test_only_the_last_two_snapshots_keep_their_parts` in `tests/service/test_planner_snapshots.py`.
