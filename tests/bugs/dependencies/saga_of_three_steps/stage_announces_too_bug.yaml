# The labels service announces the order too, so billing charges for two events.
# expect orders.on_reserved/idempotency: not_proven
topics:
  reserved: {fields: {order_id: string}, identity: order_id}
  label_commands: {fields: {order_id: string}, identity: order_id}
  labelled: {fields: {order_id: string}, identity: order_id}
  confirmed: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  orders:
    tables:
      sagas: {key: order_id, columns: {status: [reserving, labelling, confirmed]}, initial: present}
    operations:
      on_reserved:
        subscribe: reserved
        steps:
          - transaction:
              - {update: sagas, key: input.order_id, where: row.status == reserving, set: {status: labelling}, as: is_mine}
              - {if: is_mine, then: {publish: label_commands, outbox: events, values: {order_id: input.order_id}}}
      on_labelled:
        subscribe: labelled
        steps:
          - transaction:
              - {update: sagas, key: input.order_id, where: row.status == labelling, set: {status: confirmed}, as: is_mine}
              - {if: is_mine, then: {publish: confirmed, outbox: events, values: {event_id: fresh(), order_id: input.order_id}}}
  labels:
    operations:
      print:
        subscribe: label_commands
        steps:
          - {publish: labelled, values: {order_id: input.order_id}}
          - {publish: confirmed, values: {event_id: input.order_id, order_id: input.order_id}}
  billing:
    operations:
      charge:
        subscribe: confirmed
        steps: {call: psp, key: input.event_id, values: {order_id: input.order_id}}
runtime:
  operations:
    orders.on_reserved: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
    orders.on_labelled: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
    labels.print: {delivery: at_least_once, routing: round_robin}
    billing.charge: {delivery: at_least_once, routing: round_robin}
