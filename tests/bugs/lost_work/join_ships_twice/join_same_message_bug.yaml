# Two subscribers of one message each mark their part, and the last one ships under its own key.
# expect shop.pay/idempotency: not_proven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      parts: {key: order_id, columns: {is_paid: bool, is_packed: bool}, initial: {is_paid: false, is_packed: false}}
    operations:
      pay:
        subscribe: orders
        steps:
          - transaction:
              - {update: parts, key: input.order_id, set: {is_paid: true}}
              - {read: parts, key: input.order_id, as: part}
          - {if: part.is_packed, then: {call: carrier, key: [paid, input.order_id]}}
      pack:
        subscribe: orders
        steps:
          - transaction:
              - {update: parts, key: input.order_id, set: {is_packed: true}}
              - {read: parts, key: input.order_id, as: part}
          - {if: part.is_paid, then: {call: carrier, key: [packed, input.order_id]}}
runtime:
  operations:
    shop.pay: {delivery: at_least_once, early_inputs: excluded}
    shop.pack: {delivery: at_least_once, early_inputs: excluded}
