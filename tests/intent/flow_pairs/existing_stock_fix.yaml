# The last item is sold twice; stock rows exist with any level, and the flow counts oversold units.
# expect stock/invariants: proven
topics:
  reserved: {fields: {order_id: string, sku: string}, identity: order_id}
externals:
  wms: {idempotency: by_key}
flows:
  stock: {key: sku, counters: [received, picked], invariant: row.picked <= row.received, covers: wms}
services:
  stock:
    tables:
      levels: {key: sku, columns: {free: int}, initial: {free: [0]}}
      inbox: {key: [kind, id], initial: absent, bookkeeping: true}
    operations:
      receive:
        request: {fields: {delivery_id: string, sku: string}, identity: delivery_id}
        steps: [{transaction: [{insert: inbox, key: [delivery, input.delivery_id], on_conflict: ignore, as: won}, {if: won, then: [{update: levels, key: input.sku, set: {free: row.free + 1}, counts: {stock.received: input.sku}}]}]}]
      reserve:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: inbox, key: [order, input.order_id], on_conflict: ignore, as: won}
              - {read: levels, key: input.sku, as: level, for_update: true}
              - if: won and level.free > 0
                then:
                  - {update: levels, key: input.sku, set: {free: row.free - 1}}
                  - {publish: reserved, outbox: events, values: {order_id: input.order_id, sku: input.sku}}
  warehouse:
    operations:
      pick: {subscribe: reserved, steps: [{call: wms, key: input.order_id, counts: {stock.picked: input.sku}}]}
runtime:
  pools: {w: {concurrency: 8}}
  operations:
    stock.reserve: {pool: w, routing: round_robin}
    warehouse.pick: {delivery: at_least_once}
