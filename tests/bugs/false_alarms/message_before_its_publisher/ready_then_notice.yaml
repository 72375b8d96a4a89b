# The only publisher of `prepared_orders` commits `is_ready` first, so every attempt of `notify` sends the mail.
# expected failure: the subscriber gets a message that its publisher has not sent yet
# expect shop.notify/recoverability: proven
topics:
  prepared_orders: {fields: {order_id: string}, identity: order_id}
externals:
  mailer: {idempotency: by_key, once_per: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {is_ready: bool, notice_count: int}, initial: {is_ready: false}}
    operations:
      prepare:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {update: orders, key: input.order_id, set: {is_ready: true}}
          - {publish: prepared_orders, values: {order_id: input.order_id}}
      notify:
        subscribe: prepared_orders
        steps:
          - {update: orders, key: input.order_id, where: row.is_ready, set: {notice_count: 1}, as: is_matched}
          - {if: is_matched, then: {call: mailer, key: input.order_id}}
runtime:
  operations:
    shop.prepare: {routing: round_robin}
    shop.notify: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
