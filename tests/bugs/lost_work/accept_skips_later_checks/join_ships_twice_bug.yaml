# A redelivered payment finds the order packed, and books the carrier a second time. The only
# accepted finding is a second email.
# expect shop.pay/idempotency: not_proven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
  packed: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: step}
  mailer: {idempotency: none, once_per: step}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {is_paid: bool, is_packed: bool}, initial: {is_paid: false, is_packed: false}}
    operations:
      pay:
        subscribe: paid
        steps:
          - {call: mailer}
          - {update: orders, key: input.order_id, set: {is_paid: true}}
          - {read: orders, key: input.order_id, as: order}
          - {if: order.is_packed, then: {call: carrier, key: [after_pay, input.order_id]}}
        accept:
          - {requirement: idempotency, target: mailer, reason: A second email is harmless.}
      pack:
        subscribe: packed
        steps:
          - {call: mailer}
          - {update: orders, key: input.order_id, set: {is_packed: true}}
          - {read: orders, key: input.order_id, as: order}
          - {if: order.is_paid, then: {call: carrier, key: [after_pack, input.order_id]}}
        accept:
          - {requirement: idempotency, target: mailer, reason: A second email is harmless.}
runtime:
  operations:
    shop.pay: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.pack: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
