# The increment is guarded by an inbox, and the retry reads the counter in the same transaction, after another input.
# expect shop.number/race_freedom: disproven
services:
  shop:
    tables:
      counters: {key: tenant_id, columns: {value: int}, initial: present}
      inbox: {key: request_id, bookkeeping: true}
      invoices: {key: request_id, columns: {number: int}}
    operations:
      number:
        request: {fields: {request_id: string, tenant_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: counters, key: input.tenant_id, set: {value: row.value + 1}}}
              - {read: counters, key: input.tenant_id, for_update: true, as: counter}
          - {insert: invoices, key: input.request_id, values: {number: counter.value}, on_conflict: ignore}
runtime:
  operations: {shop.number: {routing: round_robin}}
