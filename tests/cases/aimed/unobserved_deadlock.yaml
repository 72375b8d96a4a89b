# A row that no step reads takes part in a deadlock with a named lock.
# expect shop.add/recoverability: disproven
services:
  shop:
    tables:
      totals: {key: id, columns: {n: int}}
    operations:
      add:
        request: {fields: {request_id: string, id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: totals, key: input.id, values: {n: 1}, on_conflict: update, set: {n: row.n + 1}}
              - {lock: audit, lifetime: session, steps: []}
        requires: {idempotency: false}
      audit:
        request: {fields: {request_id: string, id: string}, identity: request_id}
        steps: {lock: audit, lifetime: session, steps: {insert: totals, key: input.id, values: {n: 1}, on_conflict: update, set: {n: row.n + 1}}}
        requires: {idempotency: false}
runtime:
  services: {shop: {lock_wait: unbounded}}
  operations: {shop.add: {routing: round_robin}, shop.audit: {routing: round_robin}}
