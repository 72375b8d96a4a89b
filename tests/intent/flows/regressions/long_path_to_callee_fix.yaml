# The repair of: a second path to a charge needs two setup roots of its own topic.
# expect psp/once_per: proven
topics:
  events: {fields: {event_id: string, order_id: string, kind: [created, approved, due]}, identity: event_id}
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {call: billing.charge, values: {order_id: input.order_id, reference: input.order_id}}}
  billing:
    tables:
      orders: {key: order_id, columns: {status: [new, approved]}, initial: absent}
    operations:
      charge:
        request: {fields: {order_id: string, reference: string}, identity: [order_id, reference]}
        steps: {call: psp, key: input.reference}
      apply:
        subscribe: events
        steps:
          - {if: input.kind == created, then: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}}
          - {if: input.kind == approved, then: {update: orders, key: input.order_id, set: {status: approved}}}
          - {read: orders, key: input.order_id, as: order}
          - {if: input.kind == due and order.status == approved, then: {call: billing.charge, values: {order_id: input.order_id, reference: input.order_id}}}
runtime:
  operations:
    billing.apply: {delivery: at_least_once}
