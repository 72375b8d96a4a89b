# The update leaves the row as it is, and can still show the second read another version than the first.
# expect shop.touch/invariants: unknown
services:
  shop:
    tables:
      items: {key: sku, columns: {is_active: bool, is_listed: bool}, initial: {is_listed: true}}
      audits: {key: request_id, columns: {is_stable: bool}, initial: absent, invariant: row.is_stable == true}
    operations:
      touch:
        request: {fields: {request_id: string, sku: string}, identity: request_id}
        steps:
          - isolation: mysql_repeatable_read
            transaction:
              - {read: items, key: input.sku, as: before}
              - {update: items, key: input.sku, set: {is_listed: true}}
              - {read: items, key: input.sku, as: after}
              - {insert: audits, key: input.request_id, values: {is_stable: before.is_active == after.is_active}, on_conflict: ignore}
      activate:
        request: {fields: {sku: string}, identity: sku}
        steps: {update: items, key: input.sku, set: {is_active: true}}
runtime:
  operations:
    shop.touch: {routing: round_robin}
    shop.activate: {routing: round_robin}
