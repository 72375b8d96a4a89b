# Faulty: A timeout republishes the message under a new ID, which is the provider key.
# expect app.book/idempotency: not_proven
topics:
  retries:
    fields: {message_id: string, load_id: string}
    identity: [message_id]
  book_events:
    fields: {message_id: string, load_id: string}
    identity: [message_id]
externals:
  carrier: {idempotency: by_key}
services:
  app:
    tables: {}
    operations:
      book:
        subscribe: book_events
        steps:
        - call: carrier
          key: input.message_id
          reconciles: true
          on_timeout:
          - publish: retries
            values: {message_id: fresh(), load_id: input.load_id}
            bookkeeping: true
      book_again:
        subscribe: retries
        steps:
        - {call: carrier, key: input.message_id}
runtime:
  operations:
    app.book: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.book_again: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    retries: {ordering: none}
    book_events: {ordering: none}
  externals:
    carrier: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
