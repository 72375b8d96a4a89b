# Two requests both charge, and the loser of the status returns without a refund.
# expect psp/once_per: unknown
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, amount: int}, identity: request_id}
        steps:
        - {call: psp, key: input.request_id, values: {order_id: input.order_id, amount: input.amount}}
        - transaction:
          - {insert: inbox, key: [pay, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}, as: is_paid}
            - {if: not is_paid, then: {return: already_paid}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
