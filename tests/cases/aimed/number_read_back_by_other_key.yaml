# The counter is read back through a binding with the same value.
# expect shop.number/race_freedom: disproven
services:
  shop:
    tables:
      counters: {key: tenant_id, columns: {value: int}, initial: present}
      invoices: {key: request_id, columns: {number: int}}
    operations:
      number:
        request: {fields: {request_id: string, tenant_id: string}, identity: request_id}
        steps:
          - let: {tenant: input.tenant_id}
          - {update: counters, key: tenant, set: {value: row.value + 1}}
          - {read: counters, key: input.tenant_id, as: counter}
          - {insert: invoices, key: input.request_id, values: {number: counter.value}, on_conflict: ignore}
        requires: {idempotency: false}
runtime:
  operations: {shop.number: {routing: round_robin}}
