# expect wallet.apply/idempotency: proven
# expect wallet.apply/recoverability: proven
# expect wallet.apply/race_freedom: proven
# One inbox serves both types, whose messages never have one identity.
topics:
  movements:
    fields: {event_id: string, account_id: string, amount: int}
    identity: event_id
    messages: {credited: {}, debited: {}}
externals:
  mailer: {idempotency: by_key, once_per: step}
services:
  wallet:
    tables:
      inbox: {key: event_id, bookkeeping: true}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      apply:
        subscribe: movements
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
              - if: is_first and input.message == credited
                then: {update: accounts, key: input.account_id, set: {balance: row.balance + input.amount}}
              - if: is_first and input.message == debited
                then: {update: accounts, key: input.account_id, set: {balance: row.balance - input.amount}}
          - {call: mailer, key: input.event_id, values: {subject: input.message}}
runtime:
  operations:
    wallet.apply: {delivery: at_least_once}
