# expect shop.handle/race_freedom: not_proven
# A cancellation between the charge and its update leaves a cancelled order charged.
topics:
  commands: {fields: {order_id: string, is_pay: bool}, identity: [order_id, is_pay]}
externals: {psp: {idempotency: by_key, once_per: order_id}}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, cancelled]}, initial: {status: new}}
    operations:
      handle:
        subscribe: commands
        steps:
          - if: input.is_pay
            then:
                - {call: psp, key: input.order_id}
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
            else:
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: cancelled}}
runtime: {operations: {shop.handle: {delivery: at_least_once, routing: round_robin}}}
