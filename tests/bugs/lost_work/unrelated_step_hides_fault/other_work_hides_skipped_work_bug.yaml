# A sibling subscriber changes the status first, so the order is not shipped. The handler also writes a timeline.
# expect shop.ship/recoverability: not_proven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: {status: new}}
      timeline: {key: order_id, initial: absent}
    operations:
      mark:
        subscribe: paid
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
      ship:
        subscribe: paid
        steps:
          - {insert: timeline, key: input.order_id, on_conflict: ignore}
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status != new, then: {return: ok}}
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.mark: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
