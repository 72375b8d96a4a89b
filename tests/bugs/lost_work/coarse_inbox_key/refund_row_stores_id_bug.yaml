# The row of a refund is keyed by its order.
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
      refunds:
        key: order_id
        columns: {refund_id: string, amount: int}
        initial: absent
    operations:
      refund:
        subscribe: refund_events
        steps:
        - transaction:
          - insert: refunds
            key: input.order_id
            values: {refund_id: input.refund_id, amount: input.amount}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
              update: accounts
              key: input.account_id
              set: {balance: row.balance + input.amount}
runtime:
  operations:
    shop.refund: {delivery: at_least_once, early_inputs: excluded}
