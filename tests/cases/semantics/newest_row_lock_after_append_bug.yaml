# An append gives the key a newer row, so two attempts can each lock another one.
# expect shop.refund/serialization: unknown
externals:
  psp: {idempotency: none}
services:
  shop:
    tables:
      orders: {key: order_id, initial: present}
      history: {key: order_id, unique: false, initial: present, bookkeeping: true}
    operations:
      refund:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {read: history, key: input.order_id, for_update: true}
              - {call: psp}
        requires: {serialization: {key: order_id, with: []}}
      note:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: history, key: input.order_id}
runtime:
  operations:
    shop.refund: {routing: round_robin}
    shop.note: {routing: round_robin}
  externals:
    psp: {late_calls: excluded}
  services:
    shop: {connection_loss: excluded}
