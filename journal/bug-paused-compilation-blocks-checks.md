# A paused compilation of the kernel blocked every other process

- **Found by.** A reading of the source for waits without a timeout, by a model.
- **Symptom.** While one process holds the lock of the kernel's cache and is paused, no other process of that user could load the kernel.
- **Cause.** `flock` without a timeout.
- **Fix.** After 300 s, a process compiles the kernel itself, and leaves the cache alone.
- **Test.** `tests/search/test_object_cache.py::test_load_does_not_wait_for_ever_for_a_compilation_that_is_paused`
