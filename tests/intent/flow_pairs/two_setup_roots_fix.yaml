# Create, approve, then two concurrent ship requests with keys of their own.
# expect carrier/once_per: proven
topics:
  ship: {fields: {request_id: string, order_id: string}, identity: request_id}
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  orders:
    tables: {orders: {key: order_id, columns: {status: [new, approved, shipped]}, initial: absent}}
    operations:
      create: {request: {fields: {order_id: string}, identity: order_id}, steps: [{insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}]}
      approve: {request: {fields: {order_id: string}, identity: order_id}, steps: [{update: orders, key: input.order_id, where: row.status == new, set: {status: approved}}]}
      ship:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - transaction:
              - {read: orders, key: input.order_id, as: current, for_update: true}
              - if: current.status == approved
                then:
                  - {update: orders, key: input.order_id, set: {status: shipped}}
                  - {publish: ship, outbox: events, values: {request_id: input.request_id, order_id: input.order_id}}
  shipping:
    operations:
      book: {subscribe: ship, steps: [{call: carrier, key: input.request_id}]}
runtime:
  pools: {w: {concurrency: 8}}
  operations:
    orders.ship: {pool: w, routing: round_robin}
    shipping.book: {delivery: at_least_once}
