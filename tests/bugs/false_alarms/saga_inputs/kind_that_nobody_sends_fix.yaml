# Only the branch for a kind that no publisher sends has a call without a key.
# expect billing.handle/idempotency: not_disproven
topics:
  events: {fields: {order_id: string, kind: [created, cancelled]}, identity: [order_id, kind]}
externals:
  mailer: {idempotency: none}
services:
  shop:
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: events, values: {order_id: input.order_id, kind: created}}
  billing:
    operations:
      handle:
        subscribe: events
        steps: {if: input.kind == cancelled, then: {call: mailer}}
runtime: {operations: {billing.handle: {delivery: at_least_once}}}
