# Each line takes the next number. Without an inbox, a retry adds a second line.
# expect docs.add_line/idempotency: disproven
services:
  docs:
    tables:
      lines: {key: [invoice_id, number], columns: {request_id: string}, initial: absent}
    operations:
      add_line:
        request: {fields: {request_id: unique, invoice_id: string}, identity: request_id}
        steps:
          - {read: lines, prefix: input.invoice_id, as: existing}
          - {insert: lines, key: [input.invoice_id, existing.count + 1], values: {request_id: input.request_id}}
