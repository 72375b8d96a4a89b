# The repair of: two cancellations refund twice, after a creation and a payment on the same topic.
# expect psp/once_per: proven
topics:
  events: {fields: {event_id: string, order_id: string, kind: [created, paid, cancelled]}, identity: event_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: absent}
    operations:
      apply:
        subscribe: events
        steps:
          - {if: input.kind == created, then: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}}
          - {if: input.kind == paid, then: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}}
          - {read: orders, key: input.order_id, as: order}
          - {if: input.kind == cancelled and order.status == paid, then: {call: psp, key: input.order_id}}
runtime:
  operations:
    billing.apply: {delivery: at_least_once}
