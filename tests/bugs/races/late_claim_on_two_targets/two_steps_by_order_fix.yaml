# Both calls have the order as their key, so two requests can share the work.
# expect shop.pay/race_freedom: proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  mailer: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [open, paid]}, initial: present}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status != open, then: {return: ok}}
          - {call: psp, key: input.order_id}
          - {call: mailer, key: input.order_id}
          - {update: orders, key: input.order_id, where: row.status == open, set: {status: paid}}
runtime: {operations: {shop.pay: {routing: round_robin}}}
