# Another order of the customer holds the lock. The message is acknowledged, and never shipped.
# expect shop.ship/recoverability: not_proven
# expected failure: `rejected: true` in a subscriber excuses the loss of its message, and the proof does not say that it trusts this
topics:
  orders: {fields: {order_id: string, customer_id: string}, identity: order_id}
  shipments: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      ship:
        subscribe: orders
        steps:
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - lock: customer
                key: input.customer_id
                lifetime: session
                steps: {publish: shipments, outbox: events, values: {order_id: input.order_id}, required: true}
                on_busy: {return: busy, rollback: true, rejected: true}
runtime:
  operations:
    shop.ship: {delivery: at_least_once, routing: round_robin}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
