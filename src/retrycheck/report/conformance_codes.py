"""Explains the codes of the findings of `conform`, for `explain` and the reference."""

CONFORMANCE_EXPLANATIONS = {
    "missing-table": "SQL: the schema lacks a table of the model. That of an outbox is unverified.",
    "missing-column": "SQL: the table lacks a column of the model. Further columns are allowed.",
    "missing-unique-index": "SQL: no unique index is on exactly the `key`, or on an entry of "
    "`unique_indexes`. An index that is partial, deferrable, missing on a partition, or on a "
    "prefix or an expression does not count.",
    "collation": "SQL, unverified: a unique index may take two texts that differ in case or "
    "accents to be equal, as under `citext` or MySQL's default collation.",
    "undeclared-unique-index": "SQL: an index can reject a row that the model inserts. An index "
    "that includes a declared key cannot, nor can one on a generated column that the model omits.",
    "durability": "SQL: a table, an outbox or a partition is `UNLOGGED`, or its engine has no "
    "transactions.",
    "trigger": "SQL, unverified: the table has a trigger, a rule or row-level security, or is "
    "named in the code of an event or of another table's trigger, or such code is dynamic SQL.",
    "option": "SQL, unverified: a table, a column or a unique index has an option that is not "
    "known to be harmless, such as a TTL, an access method or an operator class.",
    "cascade": "SQL, unverified: a foreign key deletes or changes the table's rows when a row of "
    "another table is deleted, and the model does not show that none is.",
    "truncation": "SQL, unverified: a migration deletes all rows of a table or an outbox.",
    "dialect": "SQL and traces, unverified: the schema was read as PostgreSQL and the queries are "
    "of MySQL, or the reverse.",
    "generated-column": "SQL: the database computes a column that the model's steps write.",
    "skipped-files": "SQL, a note: these files of a directory are no forward migrations.",
    "unmodelled-tables": "SQL, a note: the model lacks these tables of the schema.",
    "nullability": "SQL and AsyncAPI: a key column can be null, or another column or a field is "
    "nullable on only one side. A property that is not `required` is nullable.",
    "type": "SQL and AsyncAPI: an `int` or a `bool` of the model has another type in the source, "
    "or a key is a floating-point number. It is unverified for a JSON `number`, and for a key "
    "whose type may merge two values, such as a lone `date` or `numeric`.",
    "values": "SQL and AsyncAPI: an enumeration has other values than the model's list, "
    "a `CHECK` refuses one of them, or an identity is a constant.",
    "missing-channel": "AsyncAPI: the document lacks a topic that the service uses in the model.",
    "undeclared-topic": "AsyncAPI: the model lacks a topic that the document uses.",
    "missing-operation": "AsyncAPI: only the model sends, or receives, a topic or a type of "
    "message. In version 2, `publish` is what the service receives.",
    "undeclared-operation": "AsyncAPI: only the document sends, or receives, a topic or a type of "
    "message. Traces: an entry point that the model lacks does work.",
    "undeclared-message": "AsyncAPI: the topic's `messages` lack a type of the document.",
    "missing-field": "AsyncAPI: the message lacks a field of the model. A field matches a property "
    "or a header whose path differs only in case and separators, so `order_id` matches `orderId` "
    "and `order.id`.",
    "schema-format": "AsyncAPI, unverified: the payload is neither JSON Schema nor Avro.",
    "no-message": "AsyncAPI, unverified: the channel has no message.",
    "path": "Traces: no path through the steps has the events of an attempt. A statement must "
    "agree with its step in the table, the key columns, the tested and the assigned columns, their "
    "literals, `FOR UPDATE`, `on_conflict`, and whether a value is computed from the row. Further "
    "reads without a lock are allowed, unless one takes the snapshot too early. A transaction "
    "counts from its first write or lock, and a `BEGIN` without a level has the engine's default. "
    "A condition can go either way, unless a row count, an outcome, a recorded field or an earlier "
    "test decides it. An attempt has failed if its span is an error, or its response is 408, 409, "
    "429 or 5xx. It may fail anywhere, but not after committing a part of a transaction. After an "
    "error, only `on_error`, `on_timeout` or a failure may follow. An error response to a call is "
    "a timeout, unless the bindings name its outcome. A poller's query must agree with its "
    "`poll`. A return and an acknowledgement must follow the end of the last "
    "step, unless the operation's facts say that messages can be dropped.",
    "key": "Traces: two attempts of one input use different keys in a step, or a key does not "
    "follow the recorded fields as the model's does. It is unverified if the key may be random, "
    "since no retry shows it, or a constant, since all attempts used one.",
    "clause": "Traces, unverified: a statement agrees with its step, but for a part that may "
    "change its rows: a further or another test, a join, an offset, a computed key, an unknown or "
    "omitted value, or several changed rows. `ignored_columns` in the bindings allows the tests "
    "of a column.",
    "database": "Traces, unverified: two steps of one attempt use different servers or databases.",
    "amount": "Traces, unverified: a step assigns or adds an `int` of the input, or adds a "
    "literal, and the statement has another number or the other sign.",
    "other-services": "Traces, a note: the spans of these services were not compared.",
    "relay": "Traces: the relay of an outbox commits the update or the delete of a row before the "
    "broker has confirmed its message. It is unverified if the statement may cover a row that was "
    "not published, if the relay's query may skip rows, or if the relay omits a topic.",
    "unobserved": "Traces, unverified: no attempt executes an operation, a step, or the empty "
    "branch of an `if`.",
    "transactions": "Traces, unverified: no span shows where transactions begin and end.",
    "topic": "Traces, unverified: a span does not show the topic.",
    "message": "Traces, unverified: a span does not show the type of the message.",
    "outside-attempt": "Traces, unverified: work or an acknowledgement has no entry span above it.",
    "unsupported-step": "Traces, unverified: the operation is a durable workflow, or has a "
    "`signal`.",
    "limit": "Traces, unverified: one attempt can be matched with the steps in over 20,000 ways.",
    "statement-not-understood": "SQL, unverified: a statement, a function or a setting is not "
    "known to leave the schema unchanged, or it is unknown whether and when a tool applies a file. "
    "A dump has few of those. Traces, unverified: a query has no text, or is a `CALL`, a `MERGE` "
    "or a rollback to a savepoint, or has a clause, a function or a setting that is not known. Or "
    "work overlaps the next step, or a write is on another connection than its lock.",
}
