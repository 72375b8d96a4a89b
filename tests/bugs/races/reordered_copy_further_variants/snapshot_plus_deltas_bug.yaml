# A full count and a delta travel on two topics, so the copy applies a delta that the count already includes.
# expect stock.on_snapshot/race_freedom: not_proven
topics:
  snapshots: {fields: {sku: string, version: int, quantity: int}, identity: [sku, version]}
  deltas: {fields: {pick_id: string, sku: string}, identity: [pick_id]}
services:
  warehouse:
    tables:
      bins: {key: [sku], columns: {quantity: int, version: int}, initial: present}
      inbox: {key: [pick_id], bookkeeping: true, initial: absent}
      counts: {key: [count_id], bookkeeping: true, initial: absent}
    operations:
      pick:
        request: {fields: {pick_id: string, sku: string}, identity: [pick_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.pick_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: bins, key: input.sku, set: {quantity: row.quantity - 1, version: row.version + 1}}
          - {publish: deltas, outbox: events, values: {pick_id: input.pick_id, sku: input.sku}}
      count:
        request: {fields: {count_id: string, sku: string}, identity: [count_id]}
        steps:
        - transaction:
          - {insert: counts, key: input.count_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: bins, key: input.sku, set: {version: row.version + 1}}
          - {read: bins, key: input.sku, as: bin}
          - {publish: snapshots, outbox: events, values: {sku: input.sku, version: bin.version, quantity: bin.quantity}}
  stock:
    tables:
      levels: {key: [sku], columns: {quantity: int, version: int}, initial: present}
      inbox: {key: [pick_id], bookkeeping: true, initial: absent}
    operations:
      on_snapshot:
        subscribe: snapshots
        steps:
        - {update: levels, key: input.sku, where: row.version < input.version, set: {quantity: input.quantity, version: input.version}}
      on_delta:
        subscribe: deltas
        steps:
        - transaction:
          - {insert: inbox, key: input.pick_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: levels, key: input.sku, set: {quantity: row.quantity - 1}}
runtime:
  operations:
    warehouse.pick: {routing: round_robin}
    warehouse.count: {routing: round_robin}
    stock.on_snapshot: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    stock.on_delta: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
