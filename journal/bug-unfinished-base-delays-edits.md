# Bug: an unfinished base delayed every pull request, and failed comments

- **Found by** a measurement on an independently written company.
- **How it showed.** After a base had passed its deadline, the idle service did not continue it. Each edit waited for the same checks, and most exited 4.
- **Cause.** Only a publication got a long run. A backlog of over 256 checks was never skipped, and the comparison took each check that only one run had finished for a change.
- **Fix.** See [the design](unfinished-base.md).
- **Tests.** tests/service/test_unfinished_base.py, and the last two of tests/report/test_skipped_checks.py.
