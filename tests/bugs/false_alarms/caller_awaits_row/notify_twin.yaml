# The subscriber fails until the query finds the order, which is never deleted.
# expected failure: a query that first misses the row does not replay its result
# expect mail.notify/recoverability: proven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  mailer: {idempotency: by_key, once_per: step}
services:
  orders:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, on_conflict: ignore}
      get:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {return: missing}}
  mail:
    operations:
      notify:
        subscribe: paid
        steps:
          - {call: orders.get, values: {order_id: input.order_id}, as: answer}
          - {if: answer.outcome == missing, then: {fail: not_yet}}
          - {call: mailer, key: input.order_id}
runtime:
  operations:
    mail.notify: {delivery: at_least_once}
