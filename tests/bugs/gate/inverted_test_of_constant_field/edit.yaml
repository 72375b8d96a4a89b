# The only publisher sends is_paid: true, so the inverted test charges each order and ships none.
# The label is model-labelled.
# expect exit: 3
topics:
  results:
    fields: {order_id: string, is_paid: bool}
    identity: order_id
externals:
  psp: {idempotency: by_key, once_per: order_id, on_duplicate: duplicate}
  carrier: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      payments: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      pay:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - {call: psp, key: input.order_id, as: charge}
        - transaction:
          - {insert: payments, key: input.order_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - publish: results
              outbox: events
              values: {order_id: input.order_id, is_paid: true}
  shipping:
    operations:
      ship:
        subscribe: results
        steps:
        - if: not (input.is_paid)
          then:
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    billing.pay: {routing: round_robin, delivery: at_least_once}
    shipping.ship: {routing: round_robin, delivery: at_least_once}
  services:
    billing: {lock_wait: bounded}
    shipping: {lock_wait: bounded}
