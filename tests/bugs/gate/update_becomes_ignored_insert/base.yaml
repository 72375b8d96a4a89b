topics:
  deposits: {fields: {id: string, account: string, amount: int}, identity: id}
  done: {fields: {id: string}, identity: id}
services:
  bank:
    tables:
      inbox: {key: id, initial: absent, bookkeeping: true}
      accounts: {key: account, columns: {balance: int, name: string}, initial: present}
    operations:
      deposit:
        subscribe: deposits
        steps:
          - transaction:
              - {insert: inbox, key: input.id, on_conflict: ignore, as: first}
              - {if: not first, then: {return: ok}}
              - {update: accounts, key: input.account, set: {balance: row.balance + input.amount}}
              - {publish: done, outbox: events, values: {id: input.id}}
runtime:
  operations:
    bank.deposit: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
