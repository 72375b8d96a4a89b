# The query reads its table after a timeout of the cache.
# expect shop.ship/recoverability: proven
externals:
  cache: {idempotency: read_only, outcomes: [hit, miss]}
  carrier: {idempotency: by_key}
services:
  orders:
    tables:
      orders: {key: order_id}
    operations:
      get:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: cache, values: {order_id: input.order_id}, as: cached, on_timeout: []}
          - {if: cached.outcome == hit, then: {return: ok}}
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {return: missing}}
  shop:
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: orders.get, values: {order_id: input.order_id}, as: order, bookkeeping: true}
          - {if: order.outcome == missing, then: {return: ok}}
          - {call: carrier, key: input.order_id}
