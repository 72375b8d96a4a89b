# The inbox row commits before the shipment, and a clean-up poller can delete the order first.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id}
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      purge:
        poll: {table: orders, where: expired()}
        steps: {delete: orders, key: input.order_id}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {return: ok}}
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: carrier, key: input.order_id}}
