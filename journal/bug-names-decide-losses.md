# The name of a field let a loss be proven

- **Found by** a model's review of the guards, and its sweep that renamed each `X_id` to `X_request_id` in 725 faulty models. That made 14 of them proven.
- **Cause.** Guards exempt the identifier of a message, a row's own version, a tombstone's columns, a broker's offset and an access token, and took any name that contained such a word for one: `requester_id`, `conversions`.
- **Fix.** The steps now overrule the name, and the names are matched as words.

  | Exemption | Now also needs |
  |---|---|
  | identifier of a message | that it keys no row which the operation updates and never inserts |
  | version of a row | an increment without a field, in the write of the guard |
  | offset of the broker | that no publisher in the model sends it |
  | access token | that it goes to a call |

- **Options.** Removing these tests of names was measured: see bug-coarse-keys.md. Each has a correct design and a faulty one with equal steps, so only the name or an unknown for both is left. Without them, `kafka_batch_redelivered_fixed`, `inbox_by_event_fix` and `access_token_per_call_twin` are unknown, among others.
- **Open.** An entity whose identifier is named `id` or `event_id`, and that keys no updated row, still passes for a message. `coarse_key_like_claim` has the expected failures.
- **Tests.** `entity_named_*` in `tests/bugs/lost_work/coarse_inbox_key`; `count_of_conversions_bug` and `publisher_assigns_offset_bug` in `high_water_mark_drops_work`.
