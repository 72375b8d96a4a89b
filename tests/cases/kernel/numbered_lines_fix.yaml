# The inbox and the line commit together, and one of two concurrent transactions aborts.
# expect docs.add_line/idempotency: proven
# expect docs.add_line/recoverability: proven
# expect docs.add_line/race_freedom: proven
services:
  docs:
    tables:
      inbox: {key: request_id, initial: absent, bookkeeping: true}
      lines: {key: [invoice_id, number], columns: {request_id: string}, initial: absent}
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
