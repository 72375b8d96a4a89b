# A second event of the same order loses its call, if the first has inserted the inbox row of the order.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, initial: absent, bookkeeping: true}
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      ship:
        request: {fields: {event_id: string, order_id: string, kind: [open, close]}, identity: event_id}
        steps:
          - {if: input.kind == open, then: [{insert: orders, key: input.order_id, on_conflict: ignore}, {return: ok}]}
          - {read: orders, key: input.order_id, as: order}
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
          - {if: is_new and exists(order), then: {call: carrier, key: input.order_id}}
