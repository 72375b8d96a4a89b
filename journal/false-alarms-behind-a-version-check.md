# False alarms behind a version check

- **Found by.** A count of the generated company's unknowns by their reason.
- **Symptom.** 19 operations of the generated company had a race hazard that their steps exclude.
- **Cause.** A projection and a read skew ignored a compare-and-set in an earlier statement of the transaction. A deferred write counted a rival that needs another status than that write.
- **Fix.** `plan/hazards/version_checks.py` finds a comparison of a version that every change of the source raises. `deferred_writes.py` needs one value that both writes accept.
- **A regression.** An independent test of the fix, by a model, got a wrong proof of a skew with a `lagging` second read, and with later work that ignores the check. All work on both reads now needs the check, and the second read must be current: `skew_*` in the same directory as the other cases.
- **Test.** `version_check_*` in `tests/bugs/races/stale_projection_variants`, and `rival_of_*` in `tests/bugs/races/deferred_write_missed`.
