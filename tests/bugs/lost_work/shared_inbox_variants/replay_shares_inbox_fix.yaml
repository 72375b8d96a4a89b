# A request and a subscriber do the same work behind one inbox.
# expect shop.credit/recoverability: proven
topics:
  payments:
    fields: {payment_id: string, account_id: string, amount: int}
    identity: payment_id
services:
  shop:
    tables:
      inbox: {key: payment_id, initial: absent, bookkeeping: true}
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
    operations:
      credit:
        subscribe: payments
        steps:
        - transaction:
          - {insert: inbox, key: input.payment_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: accounts
              key: input.account_id
              set: {balance: row.balance + input.amount}
      replay:
        request:
          fields: {payment_id: string, account_id: string, amount: int}
          identity: payment_id
        steps:
        - transaction:
          - {insert: inbox, key: input.payment_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: accounts
              key: input.account_id
              set: {balance: row.balance + input.amount}
runtime:
  operations:
    shop.credit: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.replay: {routing: round_robin}
