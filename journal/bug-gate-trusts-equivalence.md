# Bug: edits that passed as renames, as new fields, or behind a known hazard

- **Found by** an independent test of the gate's new rule for [edits that change nothing](edits-that-change-nothing.md), and by a test of the rules for known findings. Only the second row was new.

| The edit | Why it passed | Fix |
|---|---|---|
| A subscriber switches from `approved` to `rejected`, which one sender publishes in two branches | The rollout took two topics for one if each sender of the first also had a send to the second | Both must have the same senders, values and conditions. A switch is never equivalent |
| An operation moves to another service, and leaves its lock and its peers | The rollout's renamed base drops `with` for a moved operation, and looked equal | Only a one-to-one rename of services is equivalent |
| A sender starts to send `dry_run: true` in an optional field that it had omitted | It counted as a new field, which no receiver reads | Only a field that the base lacks is new, and an omitted field is `null` |
| The same, but the value leads to a second call behind the receiver's known duplicate | No step of the receiver was edited | A step that only a new literal reaches is a weakening, if its operation has a finding on that target or an opt-out |
| A count's `when` moves into a `let` of another branch | The digest of a count ignored the paths to a `let`, and the names of members | It has both |
| The topic of a known `out-of-order` loses its order | Only a cited duplicate had to keep its facts | Each cited step must |
| The lock of a moved operation is another one, and the rollout took it for the same | The renamed base kept its name | A moved operation keeps its locks in its old service, as its tables |
| Two fields of a topic are renamed, and one subscriber's key switches between them | Each subscriber chose its own pairing | One pairing must keep the steps of all |
| A sender with an unfinished check starts to send `force: true`, which bypasses an inbox | The check omits that value, so it was unchanged and skipped | A sender with another literal waits for its checks and those of its receivers |
| An external gains a failed outcome, which the operation ignores as it does another's | A report has one hazard for each kind and target, and the only step on that target was exempt | `merge_hazards` keeps the further reasons, and more of them are a weakening |

**Searching again behind a known finding** was not built: a search would need one more check for each known finding of each edit, and a hazard has no execution to excuse.
To see what the rules miss, 2,000 mutations were applied to both a faulty design and its repair. Of 1,690 that were valid and ended in time, 493 passed beside the finding, and 8 of those broke the repair.
Their author read them (model-labelled): each was harmless without the repair's other changes, or the known fault itself. The last row came from reasoning about hazards, which that test cannot judge.

**Cost.** None of 120 generated edits was blocked only for a further hazard. Some lints stop at their first reason, so the count is a lower bound.

**Tests.** In `tests/bugs/gate`: `subscriber_switches_to_other_branch`, `moved_operation_leaves_its_lock`, `optional_field_cuts_off_work`, `count_condition_from_branch` and `second_hazard_behind_known_one`.
