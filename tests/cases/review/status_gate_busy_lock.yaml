# The handler acknowledges when the lock is busy. Its work needs a status that a peer sets.
# expect shop.ship/recoverability: not_proven
topics:
  ready: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: {status: new}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, set: {status: paid}}
      ship:
        subscribe: ready
        steps:
          - {read: orders, key: input.order_id, as: order}
          - if: order.status == paid
            then:
              - {lock: order, key: input.order_id, lifetime: ttl, on_busy: {return: ok}, steps: {call: carrier, key: input.order_id}}
runtime:
  operations: {shop.ship: {delivery: at_least_once, early_inputs: excluded}}
