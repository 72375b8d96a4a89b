# expect wallet.credit/idempotency: not_proven
# A payment without a campaign has no inbox, so its duplicate is credited again.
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
          - let: {account_id: "derive(account, input.customer_id, input.campaign)"}
          - transaction:
              - if: input.campaign != null
                then:
                  - {insert: redemptions, key: input.payment_id, on_conflict: ignore, as: is_new}
                  - {if: not is_new, then: {return: ok}}
              - {update: accounts, key: account_id, set: {balance: row.balance + input.amount}}
runtime:
  operations:
    wallet.credit: {delivery: at_least_once}
