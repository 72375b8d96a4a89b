# The poller marks the order before the call, and the reply is accepted from then on.
# expect c.on_reply/recoverability: proven
topics:
  replies: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  c:
    tables:
      orders: {key: order_id, columns: {status: [new, sending, sent, confirmed]}}
    operations:
      send:
        poll: {table: orders, where: "row.status in (new, sending)"}
        steps:
          - {update: orders, key: input.order_id, where: row.status == new, set: {status: sending}}
          - {call: carrier, key: input.order_id}
          - {update: orders, key: input.order_id, where: row.status == sending, set: {status: sent}}
      on_reply:
        subscribe: replies
        steps: {update: orders, key: input.order_id, where: "row.status in (sending, sent)", set: {status: confirmed}}
runtime:
  operations:
    c.on_reply: {delivery: at_least_once, early_inputs: possible}
