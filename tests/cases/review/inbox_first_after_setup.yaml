# The inbox row commits before the work, so a crash loses the refund. The order's row comes from a peer.
# expect shop.refund/recoverability: not_proven
topics:
  returns: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, initial: absent}
      inbox: {key: event_id, bookkeeping: true}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, on_conflict: ignore}
      refund:
        subscribe: returns
        steps:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
          - {read: orders, key: input.order_id, as: order}
          - {if: is_new and exists(order), then: {call: psp, key: input.event_id}}
runtime:
  operations:
    shop.refund: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
    shop.create: {routing: round_robin}
