# `paid` has the event_id of `placed`, so the inbox drops it and no order is ever shipped.
# expect shipping.ship/recoverability: not_proven
# expected failure: A subscriber that republishes under the identity of its input "keeps identity", and the second message is dropped
topics:
  order_events: {fields: {event_id: string, order_id: string, kind: [placed, paid]}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps: {publish: order_events, values: {event_id: input.request_id, order_id: input.order_id, kind: placed}}
  billing:
    operations:
      charge:
        subscribe: order_events
        steps:
          - if: input.kind == placed
            then:
              - {call: psp, key: input.event_id}
              - {publish: order_events, values: {event_id: input.event_id, order_id: input.order_id, kind: paid}}
  shipping:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      shipments: {key: event_id, initial: absent}
    operations:
      ship:
        subscribe: order_events
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new and input.kind == paid, then: {insert: shipments, key: input.event_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    shipping.ship: {delivery: at_least_once}
