# The balance is tested here, and debited by a poller.
# expect bank.withdraw/race_freedom: unknown
services:
  bank:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
      jobs: {key: request_id, columns: {account_id: string, is_done: bool}, initial: absent}
    operations:
      withdraw:
        request: {fields: {request_id: string, account_id: string}, identity: request_id}
        steps:
          - transaction:
              - {read: accounts, key: input.account_id, for_update: true, as: account}
              - {if: account.balance > 0, then: {insert: jobs, key: input.request_id, values: {account_id: input.account_id, is_done: false}, on_conflict: ignore}}
      debit:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - transaction:
              - {update: jobs, key: input.request_id, where: not row.is_done, set: {is_done: true}, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance - 1}}}
runtime:
  operations: {bank.debit: {routing: round_robin}, bank.withdraw: {routing: round_robin}}
