# A transfer debits one ledger and credits another; the bug's credit inbox is keyed by account.
# expect money/invariants: proven
topics:
  debited: {fields: {transfer_id: string, target: string, amount: int}, identity: transfer_id}
flows:
  money: {key: transfer_id, counters: [debited, credited], invariant: row.credited <= row.debited, final_state: row.credited == row.debited}
services:
  source:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
      inbox: {key: transfer_id, initial: absent, bookkeeping: true}
    operations:
      debit:
        request: {fields: {transfer_id: string, source: string, target: string, amount: {int: {min: 1}}}, identity: transfer_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.transfer_id, on_conflict: ignore, as: first}
              - if: first
                then:
                  - {update: accounts, key: input.source, where: row.balance >= input.amount, set: {balance: row.balance - input.amount}, as: won, counts: {money.debited: {key: input.transfer_id, amount: input.amount}}}
                  - {if: won, then: [{publish: debited, outbox: events, values: {transfer_id: input.transfer_id, target: input.target, amount: input.amount}}]}
  target:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
      inbox: {key: message_key, initial: absent, bookkeeping: true}
    operations:
      credit:
        subscribe: debited
        steps: [{transaction: [{insert: inbox, key: input.transfer_id, on_conflict: ignore, as: first}, {if: first, then: [{update: accounts, key: input.target, set: {balance: row.balance + input.amount}, counts: {money.credited: {key: input.transfer_id, amount: input.amount}}}]}]}]
runtime:
  operations:
    target.credit: {delivery: at_least_once}
