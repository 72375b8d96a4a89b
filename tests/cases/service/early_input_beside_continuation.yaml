# A cancellation overtakes its order, and its own message starts a subscriber of the same service.
# expect shop.cancel/recoverability: disproven
topics:
  cancellations: {fields: {order_id: string}, identity: order_id}
  refunds: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [open, refunded, cancelled]}, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, values: {status: open}, on_conflict: ignore}
      refund:
        subscribe: refunds
        steps:
          - {call: carrier, key: input.order_id}
          - {update: orders, key: input.order_id, where: row.status == cancelled, set: {status: refunded}}
      cancel:
        subscribe: cancellations
        steps:
          transaction:
            - {update: orders, key: input.order_id, where: row.status == open, set: {status: cancelled}, as: is_cancelled}
            - if: is_cancelled
              then: {publish: refunds, outbox: events, values: {order_id: input.order_id}}
runtime:
  operations:
    shop.cancel: {delivery: at_least_once, early_inputs: possible}
