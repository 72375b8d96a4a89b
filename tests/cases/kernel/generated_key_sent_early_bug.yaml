# The creator publishes the generated identifier, and then overwrites the status that the reply has set.
# expect shop.create/race_freedom: unknown
topics:
  requests: {fields: {order_id: string}, identity: order_id}
  replies: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, sent, confirmed]}}
    operations:
      create:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - let: {order_id: fresh()}
          - {insert: orders, key: order_id, values: {status: new}}
          - {publish: requests, values: {order_id: order_id}}
          - {update: orders, key: order_id, set: {status: sent}}
        requires: {idempotency: false}
      confirm:
        subscribe: replies
        steps: {update: orders, key: input.order_id, where: row.status != confirmed, set: {status: confirmed}}
runtime:
  operations: {shop.confirm: {delivery: at_least_once, routing: round_robin}, shop.create: {routing: round_robin}}
