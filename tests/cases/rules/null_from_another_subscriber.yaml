# Only `post` tests `account_id` for null, but both subscribers get the same message.
# expect ledger.open_account/idempotency: not_proven
topics:
  payments:
    fields: {event_id: string, account_id: string}
    identity: event_id
services:
  ledger:
    tables:
      accounts: {key: account_id}
    operations:
      post:
        subscribe: payments
        steps:
        - insert: accounts
          key: [input.event_id]
        - if: (input.account_id != fresh()) and (input.account_id == null)
          then: []
      open_account:
        subscribe: payments
        steps:
        - {insert: accounts, key: input.account_id}
