# An order is created and then edited; the key of its charge has the row's version.
# expect psp/once_per: proven
topics:
  submitted: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  orders:
    tables: {orders: {key: order_id, columns: {version: int}, initial: absent}}
    operations:
      create: {request: {fields: {order_id: string}, identity: order_id}, steps: [{insert: orders, key: input.order_id, values: {version: 1}, on_conflict: ignore}]}
      edit: {request: {fields: {request_id: string, order_id: string}, identity: request_id}, steps: [{update: orders, key: input.order_id, set: {version: row.version + 1}}]}
      pay:
        subscribe: submitted
        steps:
          - {read: orders, key: input.order_id, as: current}
          - {if: exists(current), then: [{call: psp, key: [input.order_id]}]}
runtime:
  operations:
    orders.pay: {delivery: at_least_once}
