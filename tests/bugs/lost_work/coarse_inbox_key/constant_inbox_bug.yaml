# The inbox key is a literal.
# expect shop.refund/recoverability: not_proven
topics:
  refund_events:
    fields: {refund_id: string, order_id: string, account_id: string, amount: int}
    identity: [refund_id]
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      refund:
        subscribe: refund_events
        steps:
        - transaction:
          - {insert: inbox, key: '''refund''', on_conflict: ignore, as: is_first}
          - if: not is_first
            then: {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + input.amount}
runtime:
  operations:
    shop.refund: {delivery: at_least_once, early_inputs: excluded}
