# The row remembers only the last request, so a retry after another request adds again.
# expect bank.add/idempotency: disproven
services:
  bank:
    tables:
      accounts: {key: account_id, columns: {balance: int, last_request_id: string}, initial: absent}
    operations:
      open:
        request: {fields: {account_id: string}, identity: account_id}
        steps: {insert: accounts, key: input.account_id, values: {balance: 0, last_request_id: none}, on_conflict: ignore}
      add:
        request: {fields: {request_id: string, account_id: string}, identity: request_id}
        steps: {update: accounts, key: input.account_id, where: row.last_request_id != input.request_id, set: {balance: row.balance + 1, last_request_id: input.request_id}}
