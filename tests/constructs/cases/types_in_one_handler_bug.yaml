# expect shop.handle/race_freedom: not_proven
# A cancellation between the charge and its update leaves a cancelled order charged.
topics:
  commands:
    fields: {order_id: string}
    identity: [order_id, message]
    messages: {pay: {}, cancel: {}}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, cancelled]}, initial: {status: new}}
    operations:
      handle:
        subscribe: commands
        steps:
          - match: input.message
            cases:
              pay:
                - {call: psp, key: input.order_id}
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
              cancel:
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: cancelled}}
runtime:
  operations:
    shop.handle: {delivery: at_least_once, routing: round_robin}
