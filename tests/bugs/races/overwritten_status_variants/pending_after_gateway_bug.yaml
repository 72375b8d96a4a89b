# The request stores pending after its call of a gateway, over the paid of a fast webhook.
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
        - {call: shop.charge, values: {request_id: input.request_id, order_id: input.order_id}}
        - transaction:
          - {insert: inbox, key: [pay, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, set: {status: pending}}
      charge:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
        - {call: psp, key: input.request_id, values: {order_id: input.order_id}}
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
    shop.charge: {routing: round_robin}
    shop.confirm: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
