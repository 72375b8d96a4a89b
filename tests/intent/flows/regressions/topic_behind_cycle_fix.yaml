# A topic behind a cycle has only the messages of its publisher.
# expect psp/once_per: proven
topics:
  order_events:
    fields: {order_id: string, kind: [placed, accepted]}
    identity: [order_id, kind]
  charges: {fields: {command_id: string, order_id: string}, identity: command_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  orders:
    operations:
      advance:
        subscribe: order_events
        steps:
          - if: input.kind == placed
            then: {publish: order_events, values: {order_id: input.order_id, kind: accepted}}
            else: {publish: charges, values: {command_id: input.order_id, order_id: input.order_id}}
  billing:
    operations:
      charge:
        subscribe: charges
        steps:
          - {call: psp, key: input.command_id, values: {order_id: input.order_id}}
runtime:
  operations:
    orders.advance: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
