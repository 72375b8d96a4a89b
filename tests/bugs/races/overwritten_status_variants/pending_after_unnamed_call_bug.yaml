# The request stores pending over the paid of a fast webhook. Its call does not name the order.
# expect shop.pay/race_freedom: not_proven
topics:
  hooks: {fields: {event_id: string, order_id: string, ref: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, pending, paid], ref: {optional: string}}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, account_id: string, amount: int}, identity: request_id}
        steps:
        - {call: psp, key: input.request_id, values: {amount: input.amount}}
        - transaction:
          - {insert: inbox, key: [pay, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, set: {status: pending}}
      confirm:
        subscribe: hooks
        steps:
        - transaction:
          - {insert: inbox, key: [confirm, input.event_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, set: {status: paid}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
