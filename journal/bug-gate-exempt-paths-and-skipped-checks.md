# The gate passed work behind existing marks, skipped checks and known findings

- **Found by:** independent tests of the gate, by a model. The expected exit codes are model-labelled.

| Symptom, with exit 0 | Cause | Fix |
|---|---|---|
| Work moved behind an existing mark, opt-out or `accept`, by a new send or another subscription | Each rule started from the one operation that lost a step | `comparison/exempt_paths.py` counts, for each input and exemption, the paths to each effect before and after the edit |
| A `let` of an opted-out send got a literal that another branch had | Only the set of literals had a digest | Each `let` has its value and its conditions in one |
| A receiver gained a charge behind a sender whose `fresh()` identity was accepted, or whose check was incomplete in both runs | Only a duplicate that is found and not accepted exposed its receivers | `unchecked_steps` lists those too |
| The same, if only the base had skipped the sender's check | The duplicate was no change, but its input counted as new | Then each edited receiver is reported |
| The same, with `--select` of the sender | The receiver was outside the selection | What a selected finding reaches is always reported |
| A sender's `retry_window` grew beyond the `retention` of a receiver whose check was incomplete or had another finding | Only a proof consumes facts, so only a proof had premises on senders | `plan/hidden_premises.py` adds those of the facts that the check reads |
| A step under `idempotency: false` lost its key, its guard or `at_most_once` | Only the number of steps was compared | `opted_out_steps` has their protections |
| The step of a known or accepted finding lost its guard or key, or gained a way to be skipped | The cited step could change freely | Its `definitions` hold what it must keep |
| A rename in the same edit hid a moved write or a new lossy relay | A renamed table kept all its statements, and a new topic behind a relay passed for a rename | Counts follow the predecessor, and such a topic is no rename |
| An external that a pending component calls lost its keys | Only the facts of pools and topics were matched with its names | So are edited externals and topics (`tests/report/test_pending_components.py`) |
| An edit repaired an invalid base and opted out of a requirement | Without a base, nothing is a weakening | Each opt-out, `accept` and mark then needs `--allow-weakened` |
| The documented jobs had no base if the model used a submodule | `git worktree add` leaves submodules empty, and no valid base meant no base | They check submodules out, and pass an invalid base if no commit has a valid one |

- **Options that failed:** requiring every digest of a cited step failed plain renames, because log rows store the names of operations.
  Requiring its facts for every kind of finding failed 3 of 200 generated edits, so only `duplicate-work` does.
  Failing every edit of an invalid base also blocks the one that only repairs it. So a removed requirement or a stronger declaration still passes then.
- **Open:** with `--select` of only the receiver, the sender is not checked, so its duplicate exposes nothing. Taking each such sender to repeat
  would fail the edits behind every correct outbox with a `fresh()` identity. It needs the checks of senders outside the selection.
- **Cost:** an edit that adds a send, or replaces a step or an input, downloads the whole report.
- **Tests:** in `tests/bugs/gate`, `work_reaches_exempt_path`, `sender_switches_to_marked_receiver`, `other_operation_gains_lossy_send`,
  `exempt_send_keeps_literal_set`, `edit_behind_skipped_check`, `second_bug_in_cited_step`, `select_hides_exposed_step` and
  `rename_hides_moved_work`; `tests/report/test_skipped_checks.py`, `tests/report/test_ci_jobs.py` and `tests/cli/test_check.py`.

## Further variants

An independent test of these fixes, by a model, found these. The directories are in `tests/bugs/gate`.

| Symptom | Fix | Test |
|---|---|---|
| One branch of a checked call moved behind an exemption, or a condition sent other inputs there | An exempt path beside a checked one to the same target counts, and so do the `send_conditions` | `branch_moves_behind_exemption` |
| The guard of a cited or opted-out step became `lagging`, or ignored the errors of its write | `iter_kept_guards` has both | `cited_guard_weakened` |
| Such a step started to increment | It has that too | `set_becomes_increment` |
| An early return on the input, or an unrelated removal beside a new send, exited 3 | Conditions that a guard's write shares with the step do not count, and another input must lose the same target | `harmless_edit_near_exemption` |
| Removing a submodule whose remote is gone failed each job | Only those in `models/` are required | `tests/report/test_ci_jobs.py` |

A key that moves into a `let` still counts as another key. Resolving it would change the digests that earlier reports have.
