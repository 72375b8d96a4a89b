# An upsert reserves a block of numbers, and a later transaction computes its start.
# expect invoicing.issue/race_freedom: disproven
services:
  invoicing:
    tables:
      series: {key: series_id, columns: {last_number: int}, initial: present}
      invoices: {key: order_id, columns: {number: int}, initial: absent}
    operations:
      issue:
        request: {fields: {order_id: string, series_id: string, count: {int: {min: 1}}}, identity: order_id}
        steps:
          - let: {series: input.series_id}
          - {insert: series, key: series, values: {last_number: input.count}, on_conflict: update, set: {last_number: row.last_number + input.count}, bookkeeping: true}
          - transaction:
              - {read: series, key: input.series_id, for_update: true, as: counter}
              - let: {first: counter.last_number - input.count}
              - {insert: invoices, key: input.order_id, values: {number: first}, on_conflict: ignore}
runtime:
  operations:
    invoicing.issue: {routing: round_robin}
