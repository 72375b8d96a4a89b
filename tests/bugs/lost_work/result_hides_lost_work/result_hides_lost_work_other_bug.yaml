# The card is charged, the inbox row commits, and a crash then loses the credit of the account.
# expect wallet.top_up/recoverability: not_proven
# expected failure: Work that depends on a value of a call's result can be lost, and recoverability is proven
topics:
  topups: {fields: {event_id: string, amount: {int: {min: 1}}}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  wallet:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      balances: {key: account_id, columns: {balance: int}}
    operations:
      top_up:
        subscribe: topups
        steps:
          - {call: psp, key: input.event_id, values: {amount: input.amount}, as: charge}
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then: {update: balances, key: charge.account_id, set: {balance: row.balance + input.amount}}
runtime:
  operations:
    wallet.top_up: {delivery: at_least_once, routing: round_robin}
