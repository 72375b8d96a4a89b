# The callee writes the caller's table, so that finding is unconfirmed. Its trace needs a stale
# attempt only under must, because `routing` is absent, and it has to replay.
# expect ledger.post/serialization: not_proven
services:
  ledger:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      post:
        request: {fields: {id: string, account_id: string, amount: int}, identity: id}
        steps:
          - {read: accounts, key: input.account_id, as: account}
          - {call: ledger.clear, values: {id: input.id, account_id: input.account_id}}
          - {update: accounts, key: input.account_id, set: {balance: account.balance + input.amount}}
        requires: {serialization: {key: account_id, with: []}}
      clear:
        request: {fields: {id: string, account_id: string}, identity: id}
        steps:
          - {update: accounts, key: input.account_id, set: {balance: 0}}
runtime:
  operations:
    ledger.post: {pool: workers}
  pools:
    workers: {concurrency: 1, handoff: overlapping}
