# Two requests for one order both read `new` and both charge, once `create` has inserted the order.
# expect shop.pay/idempotency: disproven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, archived]}, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
      pay:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - if: order.status == new
            then:
              - {call: psp, key: input.request_id}
              - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
        requires: {idempotency: {key: order_id}}
      archive:
        poll: {table: orders, where: row.status == paid and expired()}
        steps: {update: orders, key: input.order_id, where: row.status == paid, set: {status: archived}}
runtime: {operations: {shop.pay: {routing: round_robin, delivery: at_least_once}}}
