# An initial row can have the next number, after a gap. The insert then fails on every retry.
# expect docs.add_line/recoverability: disproven
services:
  docs:
    tables:
      inbox: {key: request_id, initial: absent, bookkeeping: true}
      lines: {key: [invoice_id, number], columns: {request_id: string}}
    operations:
      add_line:
        request: {fields: {request_id: unique, invoice_id: string}, identity: request_id}
        steps:
          - isolation: serializable
            transaction:
            - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
            - {if: not is_new, then: {return: ok}}
            - {read: lines, prefix: input.invoice_id, as: existing}
            - {insert: lines, key: [input.invoice_id, existing.count + 1], values: {request_id: input.request_id}}
