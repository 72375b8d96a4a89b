# The reply overtakes the poller's write of `sent`.
# expect c.on_reply/recoverability: not_proven
topics:
  t2: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  c:
    tables:
      orders: {key: order_id, columns: {status: [new, sent, confirmed]}}
    operations:
      send:
        poll: {table: orders, where: row.status == new}
        steps:
          - {call: carrier, key: input.order_id}
          - {update: orders, key: input.order_id, where: row.status == new, set: {status: sent}}
      on_reply:
        subscribe: t2
        steps: {update: orders, key: input.order_id, where: row.status == sent, set: {status: confirmed}}
runtime:
  operations:
    c.on_reply: {delivery: at_least_once, early_inputs: possible}
