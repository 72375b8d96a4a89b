# The payment that is looked up has been replaced by the time the order is closed.
# expect shop.close/race_freedom: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {payment_id: string, status: [open, void]}, initial: present}
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      attach:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: orders, key: input.order_id, where: row.status == open, set: {payment_id: input.request_id}}
      close:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {lookup: psp, key: order.payment_id, as: payment}
          - if: not exists(payment)
            then: {update: orders, key: input.order_id, set: {status: void}}
runtime: {operations: {shop.attach: {routing: round_robin}, shop.close: {routing: round_robin}}}
