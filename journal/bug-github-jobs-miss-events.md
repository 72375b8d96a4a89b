# The GitHub jobs expose the publishing token, and miss two events

- **Found by.** An independent comparison of the manual with GitHub's documentation.
- **Symptom.** By reading: any branch could read the publishing token and publish without a merge. A retargeted pull request kept its passed check, and a merge queue never got one.
- **Cause.** The publishing job had no `environment`, so its token had to be a secret of the repository. The checking job lacked the events `edited` and `merge_group`.
- **Fix.** Both are added. A merge queue compares with its `base_sha`, since a rebased entry has several commits, and reads the label of its pull request.
  The first version allowed every weakening there. An independent test then merged two pull requests that each removed one of two redundant inserts.
- **Cost.** An edit of a pull request's title runs the job again, and then needs `allow-weakened` again. Skipping the job for such edits would report a pass.
- **Test.** `tests/report/test_ci_jobs.py` checks the schemas and runs the shell steps. The jobs have not run on GitHub.
