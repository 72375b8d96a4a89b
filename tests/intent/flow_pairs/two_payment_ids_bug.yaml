# A created order is paid by two requests, each under its own key; the bug tests the status only afterwards.
# expect psp/once_per: disproven
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  orders:
    tables: {orders: {key: order_id, columns: {owner: {optional: string}}, initial: absent}}
    operations:
      create: {request: {fields: {order_id: string}, identity: order_id}, steps: [{insert: orders, key: input.order_id, on_conflict: ignore}]}
      pay:
        request: {fields: {payment_id: string, order_id: string}, identity: payment_id}
        steps:
          - {update: orders, key: input.order_id, set: {owner: input.payment_id}, as: won}
          - {if: won, then: [{call: psp, key: input.payment_id}]}

