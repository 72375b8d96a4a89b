# The payment of an order counts once, whichever event reports it.
# expect shop.pay/recoverability: proven
topics:
  payments: {fields: {event_id: string, order_id: string, account_id: string, amount: int}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      pay:
        subscribe: payments
        requires: {idempotency: {key: order_id}}
        steps:
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance + input.amount}}}
runtime:
  operations:
    shop.pay: {delivery: at_least_once, early_inputs: excluded}
