# Both requests call `increment`, and then both call `current`, so two invoices get one number.
# expect billing.issue/race_freedom: not_proven
services:
  counters:
    tables:
      inbox:
        key: [request_id]
        initial: absent
        bookkeeping: true
      counters:
        key: [series]
        columns: {last: int}
        initial: present
    operations:
      increment:
        request:
          fields: {request_id: string, series: string}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: counters
              key: input.series
              set: {last: row.last + 1}
      current:
        request:
          fields: {series: string}
          identity: [series]
        steps:
        - {read: counters, key: input.series, as: counter}
        - return: ok
          values: {number: counter.last}
  billing:
    tables:
      invoices:
        key: [invoice_id]
        columns: {number: int}
        initial: absent
    operations:
      issue:
        request:
          fields: {invoice_id: string, series: string}
          identity: [invoice_id]
        steps:
        - call: counters.increment
          values: {request_id: input.invoice_id, series: input.series}
        - call: counters.current
          values: {series: input.series}
          as: drawn
        - insert: invoices
          key: input.invoice_id
          values: {number: drawn.number}
          on_conflict: ignore
runtime:
  operations:
    counters.increment: {routing: round_robin}
    counters.current: {routing: round_robin}
    billing.issue: {routing: round_robin}
