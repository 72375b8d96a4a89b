# After a timeout of one ledger, a second ledger is debited too.
# expect app.pay/idempotency: not_proven
services:
  wallet:
    tables:
      accounts: {key: user_id, columns: {balance: int}, initial: present}
      postings: {key: payment_id, initial: absent}
    operations:
      pay:
        request: {fields: {payment_id: string, user_id: string, amount: int}, identity: payment_id}
        steps:
          - transaction:
              - {insert: postings, key: input.payment_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.user_id, set: {balance: row.balance - input.amount}}}
  credit:
    tables:
      accounts: {key: user_id, columns: {balance: int}, initial: present}
      postings: {key: payment_id, initial: absent}
    operations:
      pay:
        request: {fields: {payment_id: string, user_id: string, amount: int}, identity: payment_id}
        steps:
          - transaction:
              - {insert: postings, key: input.payment_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.user_id, set: {balance: row.balance - input.amount}}}
  app:
    operations:
      pay:
        request: {fields: {payment_id: string, user_id: string, amount: int}, identity: payment_id}
        steps:
          - {call: wallet.pay, values: {payment_id: input.payment_id, user_id: input.user_id, amount: input.amount}, reconciles: true,
             on_timeout: {call: credit.pay, values: {payment_id: input.payment_id, user_id: input.user_id, amount: input.amount}}}
runtime:
  operations:
    wallet.pay: {routing: round_robin}
    credit.pay: {routing: round_robin}
    app.pay: {routing: round_robin}
