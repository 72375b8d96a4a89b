# Two presets implied `at_most_once`

- **Found by** an independent test of the checker, by a model.
- **Symptom.** An unkeyed charge was proven idempotent under `redis_pubsub`, and under `rabbitmq` with `acknowledge: automatic`.
- **Cause.** Redis sends a message to every subscribed process, and RabbitMQ redelivers before a timed acknowledgement.
- **Fix.** Both presets admit `best_effort` too, so they imply only that a message can be dropped.
- **Cost.** Users with one process or `no_ack` declare `delivery`. `redis_pubsub` with `on_failure: retry` now loads.
- **Test.** `tests/bugs/runtime/presets_at_most_once`.
