# Bugs: bases of other releases, tokens, and `pull`

Found by independent tests of the gate and of the store under faults, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| During an upgrade, 49 of 55 faulty edits passed if an old server checked the edit and a new one the base | Only the base was tested for its release | Such a report is a weakening | `test_edit_that_an_earlier_release_checked_does_not_pass` |
| A new `idempotency: false` passed against a report of 0.1.0 | That release's hash ignores it, so the models counted as equal | A model with that opt-out never passes against such a report | `test_new_opt_out_does_not_pass_against_a_base_whose_hash_ignores_it` |
| An opt-out passed against a base that was saved with `2>&1` | With a line before it, the report counted as an invalid model | It is a damaged report, and exits 2 | `test_converted_or_damaged_base_report_hides_no_weakening` |
| A revoked token with `publish:PROJECT/*` switched off the ownership check for its submitter | All tokens counted | Revoked and expired ones do not | `test_invalid_token_of_the_publisher_excuses_no_foreign_edit` |
| For 5 s after a cut, a revoked token read reports and a new one got 401 | The token table was read from a deposed leader, without confirmation | The read is confirmed by a standby, which costs one round trip for each reload | `test_leader_without_a_standby_authenticates_no_request` |
| `pull` exited 2 for a head with both `a.yaml` and `a.yaml/b.yaml`, or with a name of over 255 bytes | No file system holds these | `pull` renames them. Refusing the publication would leave stored heads unreadable | `test_pull_renames_the_files_that_no_file_system_can_hold` |
