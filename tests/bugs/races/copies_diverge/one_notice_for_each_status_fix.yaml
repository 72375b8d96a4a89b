# Each status is stored and mailed once for an order, so it is no setting.
# expect shop.pay/race_freedom: proven
# expect shop.ship/race_freedom: proven
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped, cancelled], total: int, note: string}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
        - transaction:
          - {insert: inbox, key: [pay, input.order_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, set: {status: paid}}
        - {call: mailer, key: [pay, input.order_id], values: {template: paid}}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
        - transaction:
          - {insert: inbox, key: [ship, input.order_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: orders, key: input.order_id, set: {status: shipped}}
        - {call: mailer, key: [ship, input.order_id], values: {template: shipped}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.ship: {routing: round_robin}
