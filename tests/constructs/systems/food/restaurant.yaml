# The corrected outbox is unique by saga.
topics:
  approval_response:
    fields: {order_id: string, status: [approved, rejected]}
    identity: order_id
externals:
  menu: {idempotency: read_only, outcomes: [available, unavailable]}
services:
  restaurant:
    tables:
      approvals: {key: approval_id, columns: {order_id: string, status: [approved, rejected]}, initial: absent}
      responses: {key: response_id, columns: {order_id: string}, unique_indexes: {by_saga: order_id}, initial: absent, bookkeeping: true}
    operations:
      on_request:
        subscribe: {topic: approval_request, batch: true}
        steps:
          - {read: responses, index: by_saga, key: input.order_id, as: response}
          - {if: exists(response), then: {return: ok}}
          - {call: menu, as: products}
          - {if: products.outcome == available, then: {let: {result: approved}}, else: {let: {result: rejected}}}
          - transaction:
              - {insert: approvals, key: fresh(), values: {order_id: input.order_id, status: result}}
              - {insert: responses, key: fresh(), values: {order_id: input.order_id}, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok, rollback: true}}
              - {publish: approval_response, outbox: outbox, values: {order_id: input.order_id, status: result}}
runtime:
  topics:
    approval_response: {preset: {broker: kafka, key: order_id}}
  operations:
    restaurant.on_request: {preset: {broker: kafka, key: order_id, acknowledge: after_handler, on_failure: retry}, pool: restaurant_listeners}
  pools:
    restaurant_listeners: {preset: kafka, concurrency: 1}
