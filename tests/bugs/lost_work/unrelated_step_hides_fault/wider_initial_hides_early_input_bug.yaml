# A refund that overtakes its capture is dropped. `initial` names no starting value.
# expect shop.refund/recoverability: not_proven
topics:
  captured: {fields: {event_id: string, order_id: string, amount: {int: {min: 1}}}, identity: event_id}
  refunded: {fields: {event_id: string, order_id: string, amount: {int: {min: 1}}}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: [handler, event_id], bookkeeping: true, initial: absent}
      payments: {key: order_id, columns: {captured: int}, initial: present}
    operations:
      capture:
        subscribe: captured
        steps:
          - transaction:
              - {insert: inbox, key: [capture, input.event_id], on_conflict: ignore, as: is_first}
              - {if: not is_first, then: {return: ok}}
              - {update: payments, key: input.order_id, set: {captured: row.captured + input.amount}}
      refund:
        subscribe: refunded
        steps:
          - transaction:
              - {insert: inbox, key: [refund, input.event_id], on_conflict: ignore, as: is_first}
              - {if: not is_first, then: {return: ok}}
              - {update: payments, key: input.order_id, where: row.captured >= input.amount, set: {captured: row.captured - input.amount}}
runtime:
  operations:
    shop.capture: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.refund: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
