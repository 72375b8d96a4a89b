# An unrelated service publishes to the outside topic on which a second charge arrives.
# expect psp/once_per: disproven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  shipment_events:
    fields: {order_id: string, kind: [delivered, notified]}
    identity: [order_id, kind]
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    operations:
      charge:
        request: {fields: {order_id: string, stage: [order, delivery]}, identity: [order_id, stage]}
        steps:
          - {call: psp, key: [input.order_id, input.stage]}
  checkout:
    operations:
      place:
        subscribe: orders
        steps:
          - {call: billing.charge, values: {order_id: input.order_id, stage: order}}
  delivery:
    operations:
      collect:
        subscribe: shipment_events
        steps:
          - if: input.kind == delivered
            then: {call: billing.charge, values: {order_id: input.order_id, stage: delivery}}
  notifications:
    operations:
      notify:
        subscribe: shipment_events
        steps:
          - if: input.kind == delivered
            then: {publish: shipment_events, values: {order_id: input.order_id, kind: notified}}
runtime:
  operations:
    checkout.place: {delivery: at_least_once}
    delivery.collect: {delivery: at_least_once}
    notifications.notify: {delivery: at_least_once}
