# The order is cancelled during the charge, the guarded update misses, and nothing refunds.
# expect shop.pay/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [new, paid, cancelled]
        initial: {status: new}
    operations:
      pay:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {call: psp, key: input.order_id}
        - update: orders
          key: input.order_id
          where: row.status == new
          set: {status: paid}
      cancel:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - update: orders
          key: input.order_id
          where: row.status == new
          set: {status: cancelled}
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.cancel: {routing: round_robin}
