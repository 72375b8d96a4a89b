# The provider can decline the amount, so it is a payment and no setting.
# expect shop.pay/race_freedom: proven
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped, cancelled], total: int, note: string}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {request_id: string, order_id: string, account_id: string, amount: int}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [pay, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, set: {total: input.amount}}
        - {call: psp, key: input.request_id, values: {order_id: input.order_id, amount: input.amount}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
