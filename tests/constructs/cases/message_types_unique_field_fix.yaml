# expect depot.handle/idempotency: proven
# expect depot.handle/recoverability: proven
# A field of one type is `unique`, another is a list, and the other type has neither.
topics:
  commands:
    fields: {command_id: {namespace: messages}}
    identity: command_id
    messages:
      create: {order_id: unique, parcels: {list_of: unique}}
      cancel: {reason: [late, damaged]}
externals:
  carrier: {idempotency: by_key}
services:
  desk:
    operations:
      cancel:
        request: {fields: {ticket_id: string}, identity: ticket_id}
        steps: {publish: commands, message: cancel, values: {command_id: input.ticket_id, reason: late}}
  depot:
    operations:
      handle:
        subscribe: commands
        steps:
          - match: input.message
            cases:
              create: {for_each: input.parcels, as: parcel, steps: {call: carrier, key: [input.order_id, parcel]}}
              cancel: {call: carrier, key: input.command_id, values: {reason: input.reason}}
runtime:
  operations:
    depot.handle: {delivery: at_least_once}
