# The subscriber asks for the order before its commit, and acknowledges.
# expect orders.create/recoverability: unknown
topics:
  created: {fields: {order_id: string}, identity: order_id}
externals:
  mailer: {idempotency: by_key}
services:
  orders:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: orders, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: created, values: {order_id: input.order_id}}}
      get:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {return: not_found}}
  mail:
    operations:
      confirm:
        subscribe: created
        steps:
          - {call: orders.get, values: {order_id: input.order_id}, as: order, bookkeeping: true}
          - {if: order.outcome == ok, then: {call: mailer, key: input.order_id}}
runtime:
  operations:
    mail.confirm: {delivery: at_least_once}
