# As c07, but the rows are set up by messages of other services, whose senders also publish.
# expect carrier/once_per: proven
topics:
  created: {fields: {order_id: string}, identity: order_id}
  paid: {fields: {order_id: string}, identity: order_id}
  ship: {fields: {request_id: string, order_id: string}, identity: request_id}
externals:
  carrier: {idempotency: by_key, once_per: order_id}
  psp: {idempotency: by_key, once_per: order_id}
services:
  shop:
    operations:
      create: {request: {fields: {order_id: string}, identity: order_id}, steps: [{publish: created, values: {order_id: input.order_id}}]}
  billing:
    operations:
      pay: {request: {fields: {order_id: string}, identity: order_id}, steps: [{call: psp, key: input.order_id}, {publish: paid, values: {order_id: input.order_id}}]}
  orders:
    tables: {orders: {key: order_id, columns: {status: [new, approved, shipped]}, initial: absent}}
    operations:
      create: {subscribe: created, steps: [{insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}]}
      approve: {subscribe: paid, steps: [{update: orders, key: input.order_id, where: row.status == new, set: {status: approved}}]}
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
    orders.create: {delivery: at_least_once}
    orders.approve: {delivery: at_least_once}
