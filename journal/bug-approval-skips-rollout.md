# Bug: an approval passed a rollout that was never checked

- **Found by** independent tests of the gate and of the service.
- **How it showed.** A pull request had a duplicate email and a changed payment key. The gate showed only the email. After its approval, the double charge was published.
- **Cause.** Once an edit had a counterexample, the search of both releases was skipped, as the gate failed in any case. An approval lifts that failure.
- **Fix.** The search always runs. Skipping it only without a policy would give `check` and the service different reports.
- **Cost.** A faulty edit waits for the search that its repair would need too.
- **Test.** `test_edit_that_fails_alone_is_searched_too` in tests/rollout/test_edits.py.
