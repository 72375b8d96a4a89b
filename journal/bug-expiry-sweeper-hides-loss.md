# Expiry sweeper hides loss

- Found by an independent test of the checker, by a model.
- Symptom: A dual write was proven beside a sweeper with `abandoned`.
- Cause: Every execution ended as abandoned, so none was tested.
- Fix: A variant removes the marks of continuations. Its loss counts if the baseline of that scenario gains a complete total.
- Cost: One more check of each slice to which the variant applies. The verdict is unknown, not disproven.
- Test: `tests/bugs/lost_work/expiry_sweeper_hides_loss`.
