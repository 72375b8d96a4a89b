# A locking read that finds no row locks nothing, so a later read of the transaction can find one.
# expect shop.audit/invariants: disproven
services:
  shop:
    tables:
      claims: {key: id, columns: {n: int}, initial: absent}
      totals: {key: id, columns: {n: int}, initial: {n: 0}, invariant: row.n >= 0}
    operations:
      audit:
        request: {fields: {id: string, order: string}, identity: id}
        steps:
          - transaction:
              - {read: claims, key: input.order, for_update: true, as: first}
              - {read: claims, key: input.order, as: second}
              - if: not exists(first) and exists(second)
                then: [{update: totals, key: input.order, set: {n: -1}}]
      claim:
        request: {fields: {id: string, order: string}, identity: id}
        steps:
          - {insert: claims, key: input.order, values: {n: 1}, on_conflict: ignore}
runtime:
  operations:
    shop.audit: {pool: workers, routing: round_robin}
    shop.claim: {pool: workers, routing: round_robin}
  pools:
    workers: {concurrency: unbounded}
