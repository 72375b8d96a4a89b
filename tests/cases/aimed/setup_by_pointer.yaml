# The setup stores the key of a second row, which further inputs create and advance.
# expect shop.ship/idempotency: not_proven
externals:
  carrier: {idempotency: none}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {payment_id: string}, initial: absent}
      payments: {key: payment_id, columns: {status: [new, authorized, captured]}, initial: absent}
    operations:
      order:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - let: {payment_id: fresh()}
          - transaction:
              - {insert: orders, key: input.order_id, values: {payment_id: payment_id}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: payments, key: payment_id, values: {status: new}}}
      authorize:
        request: {fields: {payment_id: string}, identity: payment_id}
        steps: {update: payments, key: input.payment_id, where: row.status == new, set: {status: authorized}}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {read: payments, key: order.payment_id, as: payment}
          - {if: payment.status == authorized, then: {call: carrier}}
