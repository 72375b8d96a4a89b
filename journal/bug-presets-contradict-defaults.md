# Presets and statements contradicted the defaults of their systems

**Found by** an independent reading of the documents of SQS, Kafka, RabbitMQ and MySQL. It ran MySQL, and no broker. The
labels are model-labelled, and the tests are in `tests/constructs`.

| The system | What was proven | Fix | Test |
|---|---|---|---|
| A broker can drop a message while its attempt runs | `ordering` under `block` and an overlapping handoff | With drops and that handoff, nothing blocks | `dropped_while_running_bug`, `dead_letter_while_running_bug` |
| SQS FIFO deduplicates for five minutes | No copy follows a dead letter | The preset no longer says so | `tests/model/test_facts.py` |
| Kafka's Java consumer reads aborted records | A charge under a new identifier happens once | The lint `aborted-record`, and the assumption `committed-reads` | `kafka_aborted_record_bug` |
| Each consumer group assigns partitions on its own | Two listeners in one pool exclude each other | The `key` of the preset holds for one operation | `kafka_two_groups_bug` |
| MySQL counts changed rows | A reentrant claim completes | The lint `affected-rows`, and the assumption `matched-rows` | `mysql_changed_rows_bug` |
| RabbitMQ can lose a dead letter | Recoverability, without that assumption | `no-dead-letter-loss` is listed | `test_construct_cases.py` |
| Only Kafka's consumer groups have transactions | `transactional` under any preset | The error `contradictory-facts` | `test_construct_cases.py` |

**The drop** needed no new transition in three engines. An attempt on an old member that outlives its drop does what a retry
after a later input does. That retry cannot really happen, so the must semantics has it only where nothing is retried.

**Groups.** A marker that removes the shared member was the first idea. But the cache and the search for consumed facts rely
on each fact only removing executions, so the routing value carries the restriction.

**Three facts can now be declared,** as no step can say what a client is set to: `isolation_level`, `affected_rows`, and
`redelivery_after_drop`, which only presets supplied. The first two are read by lints alone, and a searched flow or
`once_per` depends on those lints for each of its operations. The model does not name its database, so a service counts as
MySQL if it has that fact or a `mysql_repeatable_read` transaction. Other proofs list the assumption. An upsert with `where`
needs the opposite setting, so it needs the fact too.

**Cost.** Two labelled models needed one declaration each.
