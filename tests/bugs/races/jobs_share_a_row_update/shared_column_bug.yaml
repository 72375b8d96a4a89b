# A cancellation between the charge and its update leaves a cancelled order charged.
# expect shop.handle/race_freedom: not_proven
topics:
  commands: {fields: {order_id: string, kind: [pay, cancel]}, identity: [order_id, kind]}
externals: {psp: {idempotency: by_key, once_per: order_id}}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, cancelled], is_seen: bool}, initial: {status: new}}
    operations:
      handle:
        subscribe: commands
        steps:
          - match: input.kind
            cases:
              pay:
                - {call: psp, key: input.order_id}
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
              cancel:
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: cancelled, is_seen: true}}
          - {update: orders, key: input.order_id, set: {is_seen: true}}
runtime: {operations: {shop.handle: {delivery: at_least_once, routing: round_robin}}}
