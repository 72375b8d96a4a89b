# The first execution from later rows needs a new rush order, which never exists. The real one needs
# four setup inputs.
# expect shop.charge/idempotency: not_proven
externals:
  psp: {idempotency: none}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped], is_rush: bool}, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, values: {status: new, is_rush: false}, on_conflict: ignore}
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == paid, set: {status: shipped}}
      rush:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == shipped, set: {is_rush: true}}
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status == new and order.is_rush, then: {call: psp}}
          - {if: order.status == shipped and order.is_rush, then: {call: psp}}
