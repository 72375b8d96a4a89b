# The senders in the model stood for all senders of an open topic

- **Found by** an independent test of the lints, by a model.
- **Symptom.** A subscriber asks another service too early, and drops its mail. It was proven if the topic's one publisher in the model followed the write, although the topic was `open`.
- **Cause.** `early-query`, `early-job` and `recurring-payment` exempt an operation if all of its senders have a property, and listed only those in the model. A split of the topic by a selector had hidden that, until the [shared forms](shared-forms.md) stopped linting unchanged copies.
- **Fix.** An `open` channel gives no such exemption (`has_outside_sender`).
- **Test.** `tests/bugs/lost_work/early_query_on_open_topic`.
