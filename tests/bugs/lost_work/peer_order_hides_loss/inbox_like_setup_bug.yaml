# The shipment needs the inbox row of another handler, and follows the commit of its own.
# expect shop.ship/recoverability: not_proven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
  packed: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      steps: {key: [order_id, name], initial: absent}
    operations:
      pay:
        subscribe: paid
        steps: {insert: steps, key: [input.order_id, paid], on_conflict: ignore}
      ship:
        subscribe: packed
        steps:
          - {insert: steps, key: [input.order_id, packed], on_conflict: ignore, as: is_new}
          - {read: steps, key: [input.order_id, paid], as: payment}
          - {if: is_new and exists(payment), then: {call: carrier, key: input.order_id}}
runtime:
  operations:
    shop.pay: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
