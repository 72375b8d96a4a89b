# The debit and the credit handler share an inbox, so only one posting is made.
# expect shop.credit/recoverability: not_proven
topics:
  transfers:
    fields: {event_id: string, payer: string, payee: string, amount: int}
    identity: event_id
services:
  shop:
    tables:
      inbox:
        key: [handler, event_id]
        initial: absent
        bookkeeping: true
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
    operations:
      debit:
        subscribe: transfers
        steps:
        - transaction:
          - insert: inbox
            key: ['''transfers''', input.event_id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: accounts
              key: input.payer
              set: {balance: row.balance - input.amount}
      credit:
        subscribe: transfers
        steps:
        - transaction:
          - insert: inbox
            key: ['''transfers''', input.event_id]
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - update: accounts
              key: input.payee
              set: {balance: row.balance + input.amount}
runtime:
  operations:
    shop.debit: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.credit: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
