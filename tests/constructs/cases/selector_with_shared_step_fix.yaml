# expect shop.handle/idempotency: proven
# expect shop.handle/recoverability: proven
# expect shop.handle/race_freedom: proven
# The shipment claims the order first. No two commands have one `event_id`.
topics:
  commands: {fields: {event_id: string, order_id: string, kind: [ship, cancel]}, identity: event_id}
externals: {carrier: {idempotency: by_key, once_per: order_id}}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, shipped, cancelled]}, initial: {status: new}}
      audit: {key: event_id, initial: absent}
    operations:
      handle:
        subscribe: commands
        steps:
          - match: input.kind
            cases:
              ship:
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: shipped}}
                - {read: orders, key: input.order_id, as: o}
                - {if: o.status == shipped, then: {call: carrier, key: input.order_id}}
              cancel:
                - {update: orders, key: input.order_id, where: row.status == new, set: {status: cancelled}}
          - {insert: audit, key: input.event_id, on_conflict: ignore}
runtime: {operations: {shop.handle: {delivery: at_least_once, routing: round_robin}}}
