# Bug: a double charge passed against an outdated base

Found by an independent test of the gate, by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a link in `models/`, both CI jobs passed a pull request that brought a fixed bug back | `git rev-list -- models` skips a commit that changes only the target of a link | The jobs try each commit, newest first | `test_base_has_the_latest_content_of_a_linked_file` |
| Six known edits passed against a report of 34d13c1 | It lacks the members that the newer comparisons read, and these then found nothing | An edited operation is a weakening against such a base | `test_edited_operation_does_not_pass_against_a_base_without_steps` |

An invalid base now costs a submission for each commit since the last valid one, and not only for those that touch the model.
