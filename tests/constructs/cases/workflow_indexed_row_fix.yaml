# A workflow updates, by its primary key, the row that it has read by an index.
# expect library.lend/idempotency: proven
# expect library.lend/recoverability: proven
services:
  library:
    tables:
      loans:
        key: loan_id
        columns: {request_id: string, status: [open, issued]}
        unique_indexes: {by_request: request_id}
        initial: absent
    operations:
      lend:
        request: {fields: {request_id: string}, identity: request_id}
        durable: true
        steps:
          - {insert: loans, key: fresh(), values: {request_id: input.request_id, status: open}, on_conflict: ignore}
          - {read: loans, index: by_request, key: input.request_id, as: loan}
          - {update: loans, key: loan.loan_id, where: row.status == open, set: {status: issued}}
runtime:
  operations:
    library.lend: {restarts: excluded}
