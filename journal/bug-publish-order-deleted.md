# Deleting `publish_order: none` gave a proof

- **Found by** an independent test of the checker, by a model.
- **Symptom.** On a topic without a publisher, `ordering` was disproven with the fact and proven without it.
- **Cause.** The may semantics took an absent `publish_order` as `preserved` for such a topic.
- **Fix.** It is `none` in may, so a proof consumes the fact. The exception `overrides_assumption` is gone.
- **Cost.** Five correct test models needed `publish_order: preserved`, and so did the disproof of `head_of_line_blocked`.
- **Test.** `tests/bugs/runtime/publish_order_deleted`.
