# The test of a submission's base fails after another test of its file

- **Found by.** A run of CI, in which work stealing changed the order of the tests.
- **Symptom.** `test_submission_is_a_run_of_the_head_with_its_component_replaced` got another base than the run of its head.
- **Cause.** The test was wrong. The base is any finished run with the head's files, and the other tests of the file publish the same
  files to other projects of the same cluster. It fails when it follows `test_publication_is_compared_with_the_head_before_it`.
- **Fix.** The test's head has files of its own. Its assertions are unchanged.
