# A session lock encloses the increment and the read.
# expect invoicing.issue/race_freedom: proven
services:
  invoicing:
    tables:
      series: {key: series_id, columns: {last_number: int}, initial: present}
      invoices: {key: order_id, columns: {number: int}, initial: absent}
    operations:
      issue:
        request: {fields: {order_id: string, series_id: string, count: {int: {min: 1}}}, identity: order_id}
        steps:
          - lock: series
            key: input.series_id
            lifetime: session
            steps:
              - {update: series, key: input.series_id, set: {last_number: row.last_number + 1}, bookkeeping: true}
              - {read: series, key: input.series_id, as: counter}
              - {insert: invoices, key: input.order_id, values: {number: counter.last_number}, on_conflict: ignore}
runtime:
  operations:
    invoicing.issue: {routing: round_robin}
