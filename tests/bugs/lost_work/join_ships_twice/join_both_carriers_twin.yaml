# The last half books both legs, under the key of the order.
# expect shop.pay/idempotency: proven
externals:
  road: {idempotency: by_key}
  rail: {idempotency: by_key}
services:
  shop:
    tables:
      parts: {key: order_id, columns: {is_paid: bool, is_packed: bool}, initial: {is_paid: false, is_packed: false}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {update: parts, key: input.order_id, set: {is_paid: true}}
              - {read: parts, key: input.order_id, as: part}
          - {if: part.is_packed, then: [{call: road, key: input.order_id}, {call: rail, key: input.order_id}]}
      pack:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {update: parts, key: input.order_id, set: {is_packed: true}}
              - {read: parts, key: input.order_id, as: part}
          - {if: part.is_paid, then: [{call: road, key: input.order_id}, {call: rail, key: input.order_id}]}
