# Two orders are created and confirmed for the last item; the stock test is not in the update.
# expect stock/invariants: proven
externals:
  wms: {idempotency: by_key}
flows:
  stock: {key: sku, counters: [taken], invariant: row.taken <= 1}
services:
  stock:
    tables:
      levels: {key: sku, columns: {free: bool, owner: {optional: string}}, initial: {free: [true]}}
      orders: {key: order_id, columns: {sku: string}, initial: absent}
    operations:
      create: {request: {fields: {order_id: string, sku: string}, identity: order_id}, steps: [{insert: orders, key: input.order_id, values: {sku: input.sku}, on_conflict: ignore}]}
      confirm:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: stored}
          - {if: not exists(stored), then: [{return: missing}]}
          - {read: levels, key: stored.sku, as: level}
          - {if: level.free, then: [{update: levels, key: stored.sku, where: row.free, set: {free: false, owner: input.order_id}, counts: {stock.taken: stored.sku}}]}

