# expect shop.handle/race_freedom: not_proven
# A field of one request chooses between the payment and the cancellation.
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, cancelled]}, initial: {status: new}}
    operations:
      handle:
        request: {fields: {order_id: string, action: [pay, cancel]}, identity: [order_id, action]}
        steps:
          - match: input.action
            cases:
              pay:
                - {call: psp, key: input.order_id}
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
              cancel:
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: cancelled}}
runtime:
  operations:
    shop.handle: {routing: round_robin}
