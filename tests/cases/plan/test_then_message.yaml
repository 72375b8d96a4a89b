# The balance is tested here, and debited by a subscriber.
# expect bank.withdraw/race_freedom: unknown
topics:
  approved: {fields: {request_id: string, account_id: string}, identity: request_id}
services:
  bank:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
      inbox: {key: request_id, bookkeeping: true}
    operations:
      withdraw:
        request: {fields: {request_id: string, account_id: string}, identity: request_id}
        steps:
          - transaction:
              - {read: accounts, key: input.account_id, for_update: true, as: account}
              - {if: account.balance > 0, then: {publish: approved, outbox: events, values: {request_id: input.request_id, account_id: input.account_id}}}
      debit:
        subscribe: approved
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance - 1}}}
runtime:
  operations: {bank.debit: {delivery: at_least_once, routing: round_robin}, bank.withdraw: {routing: round_robin}}
