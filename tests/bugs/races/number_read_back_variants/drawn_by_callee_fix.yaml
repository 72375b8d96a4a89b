# The corrected twin of drawn_by_callee_bug.yaml.
# expect billing.issue/race_freedom: proven
services:
  counters:
    tables:
      counters:
        key: [series]
        columns: {last: int}
        initial: present
        bookkeeping: true
    operations:
      next:
        request:
          fields: {request_id: string, series: string}
          identity: [request_id]
        steps:
        - transaction:
          - update: counters
            key: input.series
            set: {last: row.last + 1}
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
        - call: counters.next
          values: {request_id: input.invoice_id, series: input.series}
          as: drawn
        - insert: invoices
          key: input.invoice_id
          values: {number: drawn.number}
          on_conflict: ignore
runtime:
  operations:
    counters.next: {routing: round_robin}
    billing.issue: {routing: round_robin}
