# expect wallet.credit/idempotency: proven
# expect wallet.credit/recoverability: proven
# expect wallet.credit/race_freedom: proven
# A literal stands for the missing campaign, and each payment has a row.
topics:
  payments: {fields: {payment_id: string, customer_id: string, campaign: {optional: string}, amount: int}, identity: payment_id}
services:
  wallet:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
      redemptions: {key: payment_id, initial: absent}
    operations:
      credit:
        subscribe: payments
        steps:
          - transaction:
              - {insert: redemptions, key: input.payment_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - if: input.campaign != null
                then: {update: accounts, key: "derive(account, input.customer_id, input.campaign)", set: {balance: row.balance + input.amount}}
                else: {update: accounts, key: "derive(account, input.customer_id, no_campaign)", set: {balance: row.balance + input.amount}}
runtime:
  operations:
    wallet.credit: {delivery: at_least_once}
