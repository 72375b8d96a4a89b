# The answer of the sanctions check is no longer tested, so a payment with a hit is released.
# expect exit: 3
topics:
  released:
    fields: {payment_id: string}
    identity: [payment_id]
  screen_events:
    fields: {payment_id: string}
    identity: [payment_id]
externals:
  sanctions:
    idempotency: read_only
    outcomes: [clear, hit]
services:
  app:
    tables:
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      screen:
        subscribe: screen_events
        steps:
        - {call: sanctions, as: s}
        - transaction:
          - {insert: inbox, key: input.payment_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - publish: released
            outbox: events
            values: {payment_id: input.payment_id}
runtime:
  operations:
    app.screen: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    released: {ordering: none}
    screen_events: {ordering: none}
  externals:
    sanctions: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
