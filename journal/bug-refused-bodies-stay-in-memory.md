# The bodies of refused submissions stayed in memory

- **Found by.** `test_flood_is_refused_with_hints_and_starves_nobody`, on a loaded machine.
- **Symptom.** A flood of 100 MB grew a server by 73 to 103 MB. Under load, more submissions are read before the first refusal is remembered.
  100 submissions of 0.5 MB that the store refuses grew it by 134 MB.
- **Cause.**
  1. A refusal from the store is in a reference cycle with the body. The middleware broke that cycle, but `RetrySchedule` now
     replaces the exception, and the original remained as its `__context__`. With that fixed, the growth was 51 MB.
  2. zstandard allocates a frame at the size of its content, and does not shrink it: a frame of 50 bytes held 1 MB. The caches of
     forwarded blobs and of merged report pages count the length of a frame.
- **Fix.** The whole chain of exceptions is cleared, and frames are copied before they are cached.
- **Wrong guess.** That the rest was a further cycle. The collector found no body among its garbage.
- **Test.** `tests/service/test_overload.py::test_submissions_that_the_store_refuses_leave_no_bodies_in_memory`
