# Presets that contradicted their brokers

A comparison of the presets with the brokers' documents found three wrong proofs. The models are in
`tests/bugs/runtime`, and their labels are model-labelled.

| Preset | What it claimed | What the broker does |
|---|---|---|
| `rabbitmq` | A dropped message never returns | A reject is lost with its connection, and the message is requeued. That was reproduced on 3.10.8. |
| `redrive`, on any broker | `at_least_once`, without a condition | RabbitMQ dead-letters at most once by default, and dead letters of SQS expire. |
| `kafka` | Routing by key, `block`, unlimited retries | A share group has none of them. |

## Options

**RabbitMQ.** Removing `redelivery_after_drop: excluded` gives unknown, and names a fact that no model can declare.
No setting prevents a lost reject, so the preset now says `possible`, and the model is disproven with that execution.

**Dead letters.** One option left `delivery` open under `redrive`. The user would then write `delivery: at_least_once`, which says what
`redrive` already says, and the report would list no condition at all. `on_failure: redrive` is the declaration that dead
letters come back, so the proof lists what that takes: `no-dead-letter-loss`. `retry` gained the delivery limit of quorum queues in the same way.

**Share groups.** A member of a share group has the steps and the settings of a member of a consumer group, so only a declaration
separates them. A required setting `group` would have made each existing Kafka model unknown, for a kind of consumer that needs
another client class. The preset's name is that declaration: `kafka_share` is new, each proof that consumes a fact of `kafka` lists
`consumer-group`, and the error for a true fact that contradicts `kafka` names the other preset. A share consumer that is
declared as `kafka` is still proven, as is any model with a false fact.

`kafka_share` maps `on_failure: retry` to `best_effort`. Refusing that setting was the alternative, but releasing each
failed record is what users call a retry, and the counterexample shows them the loss.

**NATS JetStream** supplies no order and no routing: both depend on `MaxAckPending` and on the number of subscribers.
The stream's window for duplicate publishes is not modelled, which only admits more executions.
