# The job sets the status only if no reply has changed it.
# expect shop.create/race_freedom: proven
topics:
  requests: {fields: {order_id: string}, identity: order_id}
  replies: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      jobs: {key: job_id, columns: {is_done: bool}}
      orders: {key: order_id, columns: {status: [new, sent, confirmed]}}
    operations:
      create:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - let: {order_id: fresh()}
          - {insert: orders, key: order_id, values: {status: new}}
          - {publish: requests, values: {order_id: order_id}}
          - {update: orders, key: order_id, where: row.status == new, set: {status: sent}}
          - {update: jobs, key: input.job_id, set: {is_done: true}}
        requires: {idempotency: false}
      confirm:
        subscribe: replies
        steps: {update: orders, key: input.order_id, where: row.status != confirmed, set: {status: confirmed}}
runtime:
  operations: {shop.confirm: {delivery: at_least_once, routing: round_robin}, shop.create: {routing: round_robin}}
