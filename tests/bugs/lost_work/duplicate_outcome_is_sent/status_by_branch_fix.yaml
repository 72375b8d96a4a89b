# A lookup gives the stored outcome.
# expect billing.pay/recoverability: proven
topics:
  results:
    fields:
      order_id: string
      status: [paid, failed]
    identity: order_id
externals:
  psp:
    idempotency: by_key
    once_per: order_id
    outcomes: [ok, declined]
    failed_outcomes: declined
    on_duplicate: duplicate
  carrier: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      pay:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - {call: psp, key: input.order_id, as: charge, reconciles: true}
        - {lookup: psp, key: input.order_id, as: stored}
        - if: stored.outcome == ok
          then:
            let: {status: paid}
          else:
            let: {status: failed}
        - transaction:
          - {insert: payments, key: input.order_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              publish: results
              outbox: events
              values: {order_id: input.order_id, status: status}
  shipping:
    operations:
      ship:
        subscribe: results
        steps:
          if: input.status == paid
          then: {call: carrier, key: input.order_id}
runtime:
  operations:
    billing.pay: {routing: round_robin, delivery: at_least_once}
    shipping.ship: {routing: round_robin, delivery: at_least_once}
  services:
    billing: {lock_wait: bounded}
    shipping: {lock_wait: bounded}
