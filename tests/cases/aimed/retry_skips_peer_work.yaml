# The retry finds the order shipped, and the receipt is never sent.
# expect shop.pay/recoverability: disproven
externals:
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped]}, initial: {status: new}}
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == paid, set: {status: shipped}}
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status == paid, then: {call: mailer, key: input.order_id}}
