# Kafka presets with different keys

- **Found by.** A review of the code, by a model.
- **Symptom.** A topic could be partitioned by the order, while its subscriber's preset derived `routing` by the customer. Proofs could consume that fact, which is false.
- **Cause.** Each preset was expanded alone.
- **Fix.** It is the error `contradictory-facts`, unless the subscriber's key includes the topic's. An edit of the topic's preset checks its subscribers again.
- **Test.** `tests/model/test_facts.py::test_kafka_key_of_a_subscriber_must_include_that_of_its_topic`.
