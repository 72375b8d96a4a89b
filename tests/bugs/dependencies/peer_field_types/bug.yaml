# admin publishes a count of 0, the peer restock stores it, and reserve then calls the supplier on
# each retry.
# expect stock.reserve/idempotency: not_proven
# expected failure: A proof uses the field types of its peers, but does not depend on their senders
topics:
  restocks: {fields: {sku: string, count: {int: {min: 1}}}, identity: sku}
externals:
  supplier: {idempotency: none}
services:
  admin:
    operations:
      correct:
        request: {fields: {sku: string, count: int}, identity: sku}
        steps:
          - {publish: restocks, values: {sku: input.sku, count: input.count}}
  stock:
    tables:
      levels: {key: sku, columns: {count: {int: {min: 1}}}, initial: absent}
    operations:
      restock:
        subscribe: restocks
        steps:
          - {insert: levels, key: input.sku, values: {count: input.count}, on_conflict: ignore}
      reserve:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - {read: levels, key: input.sku, as: level}
          - if: level.count < 1
            then: {call: supplier, values: {sku: input.sku}}
runtime:
  operations:
    stock.restock: {delivery: at_least_once}
