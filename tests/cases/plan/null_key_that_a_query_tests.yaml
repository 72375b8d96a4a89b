# A query expects null in the column that another operation uses as a key.
# expect billing.capture/idempotency: disproven
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      orders: {key: order_id, columns: {payment_id: string}, initial: present}
    operations:
      capture:
        request: &order {fields: {order_id: string}, identity: order_id}
        steps:
          - &read {read: orders, key: input.order_id, as: order}
          - {call: psp, key: order.payment_id}
      show:
        request: *order
        steps: [*read, {if: order.payment_id == null, then: {return: unpaid}}]
