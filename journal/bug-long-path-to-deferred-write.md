# A deferred write behind a long path

- **Found by.** The author of the limit, a model, who left an expected failure.
- **Symptom.** With over 32 operations on the paths to a writer, a race on a long path was proven absent.
- **Cause.** `return_paths.py` then followed only short paths.
- **Fix.** The limit is removed. It had no effect on the set of followed operations of the generated company (seed 1), whose hazards took 15 to 19 s of CPU either way. Those of the legacy company, whose topics form cycles, took 64 s in place of 50 s, and stayed 214. Each is one run on a loaded machine. An unknown at the limit was the other option, and would have hit about 190 operations of the legacy company.
- **Test.** `tests/plan/test_deferred_writes.py::test_long_path_beside_a_short_one_gives_the_hazard`.
