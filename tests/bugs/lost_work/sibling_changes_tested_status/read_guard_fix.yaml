# Shipping does not test the status.
# expect shop.ship/recoverability: proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          status: [new, paid]
        initial: {status: new}
    operations:
      mark:
        subscribe: paid
        steps:
        - update: orders
          key: input.order_id
          set: {status: paid}
          where: row.status == new
      ship:
        subscribe: paid
        steps:
        - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.mark: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
  externals:
    carrier: {late_calls: excluded}
