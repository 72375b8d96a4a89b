# Bug: a converted base report switched off the test for weakenings

- **Found by** an independent test of the commands, by a model.
- **How it showed.** Against a base report in UTF-16, with a byte order mark, truncated after indenting, or empty, an opt-out exited 0.
- **Cause.** Only UTF-8 with the exact first bytes counted as a report. The rest was an invalid model, which is no base.
- **Fix.** `--base`, `replay` and `audit` convert the encoding. A file that starts like a report, has its members, or is an empty `.json` exits 2.
- **Test.** `test_converted_or_damaged_base_report_hides_no_weakening`.
