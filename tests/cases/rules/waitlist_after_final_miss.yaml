# No input can make the update match once it has missed.
# expect shop.order/race_freedom: proven
externals:
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      stock: {key: sku, columns: {status: [open, closed]}, initial: present}
      waitlist: {key: sku}
    operations:
      order:
        request: {fields: {sku: string}, identity: sku}
        steps:
          - {update: stock, key: input.sku, where: row.status == open, set: {status: closed}, as: is_available}
          - {if: not is_available, then: {insert: waitlist, key: input.sku, on_conflict: ignore}}
      restock:
        request: {fields: {sku: string}, identity: sku}
        steps:
          - {update: stock, key: input.sku, set: {status: closed}}
          - {read: waitlist, key: input.sku, as: waiting}
          - {if: exists(waiting), then: {call: mailer, key: input.sku}}
runtime:
  operations:
    shop.order: {routing: round_robin}
    shop.restock: {routing: round_robin}
