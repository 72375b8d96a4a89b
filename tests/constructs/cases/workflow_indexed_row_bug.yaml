# The activity that increments the row which was read by an index can run twice.
# expect library.lend/idempotency: disproven
services:
  library:
    tables:
      loans:
        key: loan_id
        columns: {request_id: string, count: int}
        unique_indexes: {by_request: request_id}
        initial: absent
    operations:
      lend:
        request: {fields: {request_id: string}, identity: request_id}
        durable: true
        steps:
          - {insert: loans, key: fresh(), values: {request_id: input.request_id, count: 0}, on_conflict: ignore}
          - {read: loans, index: by_request, key: input.request_id, as: loan}
          - {update: loans, key: loan.loan_id, set: {count: row.count + 1}}
runtime:
  operations:
    library.lend: {restarts: excluded}
