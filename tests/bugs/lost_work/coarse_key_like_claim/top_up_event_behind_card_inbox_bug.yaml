# Each top-up has its own event, and the inbox is keyed by the card.
# expect shop.pay/recoverability: not_proven
topics:
  payments: {fields: {event_id: string, card_id: string, account_id: string, amount: int}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: card_id, initial: absent, bookkeeping: true}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      pay:
        subscribe: payments
        steps:
          - transaction:
              - {insert: inbox, key: input.card_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance + input.amount}}}
runtime:
  operations:
    shop.pay: {delivery: at_least_once, early_inputs: excluded}
