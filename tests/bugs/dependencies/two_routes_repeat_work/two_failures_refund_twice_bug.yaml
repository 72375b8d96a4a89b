# Two parallel branches of one order fail, and each failure event refunds the order under its own identifier.
# expect stock.reserve/idempotency: not_proven
topics:
  paid:
    fields:
      order_id: string
      amount:
        int: {min: 1}
    identity: [order_id]
  failures:
    fields:
      event_id: string
      order_id: string
      amount:
        int: {min: 1}
    identity: [event_id]
externals:
  warehouse:
    idempotency: by_key
    outcomes: [ok, declined]
    failed_outcomes: [declined]
  carrier:
    idempotency: by_key
    outcomes: [ok, declined]
    failed_outcomes: [declined]
  refunds: {idempotency: by_key}
services:
  stock:
    tables:
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      reserve:
        subscribe: paid
        steps:
        - {call: warehouse, key: input.order_id, as: answer}
        - if: answer.outcome == declined
          then:
            transaction:
            - insert: inbox
              key: [input.order_id]
              on_conflict: ignore
              as: is_new
            - if: not is_new
              then: {return: ok}
            - publish: failures
              outbox: events
              values: {event_id: fresh(), order_id: input.order_id, amount: input.amount}
  shipping:
    tables:
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      book:
        subscribe: paid
        steps:
        - {call: carrier, key: input.order_id, as: answer}
        - if: answer.outcome == declined
          then:
            transaction:
            - insert: inbox
              key: [input.order_id]
              on_conflict: ignore
              as: is_new
            - if: not is_new
              then: {return: ok}
            - publish: failures
              outbox: events
              values: {event_id: fresh(), order_id: input.order_id, amount: input.amount}
  billing:
    operations:
      refund:
        subscribe: failures
        steps:
        - call: refunds
          key: input.event_id
          values: {order_id: input.order_id, amount: input.amount}
runtime:
  operations:
    stock.reserve: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shipping.book: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    billing.refund: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
