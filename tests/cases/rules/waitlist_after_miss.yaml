# An order misses the stock, and joins the waitlist after a restock has found the list empty.
# expect shop.order/race_freedom: unknown
externals:
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      stock: {key: sku, columns: {is_available: bool}, initial: present}
      waitlist: {key: sku}
    operations:
      order:
        request: {fields: {sku: string}, identity: sku}
        steps:
          - {update: stock, key: input.sku, where: row.is_available, set: {is_available: true}, as: is_available}
          - {if: not is_available, then: {insert: waitlist, key: input.sku, on_conflict: ignore}}
      restock:
        request: {fields: {sku: string}, identity: sku}
        steps:
          - {update: stock, key: input.sku, set: {is_available: true}}
          - {read: waitlist, key: input.sku, as: waiting}
          - {if: exists(waiting), then: {call: mailer, key: input.sku}}
runtime:
  operations:
    shop.order: {routing: round_robin}
    shop.restock: {routing: round_robin}
