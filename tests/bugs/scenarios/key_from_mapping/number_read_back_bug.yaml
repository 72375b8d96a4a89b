# A number is read back after its increment. Each key is read from a mapping table.
# expect shop.number/race_freedom: not_proven
services:
  shop:
    tables:
      counters:
        key: row_id
        columns: {value: int}
        initial: present
      invoices:
        key: row_id
        columns: {number: int}
      entry_0:
        key: [tenant_id]
        columns: {row_id: string}
        initial: present
        bookkeeping: true
      entry_3:
        key: [request_id]
        columns: {row_id: string}
        initial: present
        bookkeeping: true
    operations:
      number:
        request:
          fields: {request_id: string, tenant_id: string}
          identity: request_id
        steps:
        - let: {tenant: input.tenant_id}
        - {read: entry_0, key: input.tenant_id, as: entry_1}
        - insert: counters
          key: entry_1.row_id
          values: {value: 1}
          on_conflict: update
          set: {value: row.value + 1}
        - {read: entry_0, key: input.tenant_id, as: entry_2}
        - {read: counters, key: entry_2.row_id, as: counter}
        - {read: entry_3, key: input.request_id, as: entry_4}
        - insert: invoices
          key: entry_4.row_id
          values: {number: counter.value}
          on_conflict: ignore
        requires: {idempotency: false}
runtime:
  operations:
    shop.number: {routing: round_robin}
