# The compensation inserts the row of the reservation, so that a late one does nothing.
# expect stock.reserve/recoverability: proven
# expect stock.release/recoverability: proven
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  saga:
    operations:
      place:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - {call: stock.reserve, values: {order_id: input.order_id, sku: input.sku}, as: hold}
          - {call: psp, key: input.order_id, as: payment}
          - {if: payment.outcome == declined, then: {call: stock.release, values: {order_id: input.order_id, sku: input.sku}, compensates: hold}}
  stock:
    tables:
      barriers: {key: [order_id, action], initial: absent, bookkeeping: true}
      items: {key: sku, columns: {free: int}, initial: present}
    operations:
      reserve:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: barriers, key: [input.order_id, reserve], on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: items, key: input.sku, set: {free: row.free - 1}}}
      release:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: barriers, key: [input.order_id, reserve], on_conflict: ignore, as: is_early}
              - {insert: barriers, key: [input.order_id, release], on_conflict: ignore, as: is_new}
              - {if: is_new and not is_early, then: {update: items, key: input.sku, set: {free: row.free + 1}}}
