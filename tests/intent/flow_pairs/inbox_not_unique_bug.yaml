# The inbox has no unique constraint.
# expect ledger/invariants: disproven
topics:
  credits: {fields: {payment_id: string, account_id: string}, identity: payment_id}
flows:
  ledger: {key: payment_id, counters: [credited], invariant: row.credited <= 1}
services:
  wallets:
    tables:
      inbox: {key: payment_id, initial: absent, bookkeeping: true, unique: false}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      credit:
        subscribe: credits
        steps:
          - isolation: mysql_repeatable_read
            transaction:
              - {read: inbox, key: input.payment_id, as: seen}
              - {if: not exists(seen), then: [{insert: inbox, key: input.payment_id}, {update: accounts, key: input.account_id, set: {balance: row.balance + 1}, counts: {ledger.credited: input.payment_id}}]}
runtime:
  pools: {w: {concurrency: 8}}
  operations:
    wallets.credit: {delivery: at_least_once, pool: w, routing: round_robin}
