# The payout is read under a lock, and the balance is reset after the commit. An earning in between is lost.
# expect wallet.pay_out/race_freedom: disproven
topics:
  payouts: {fields: {request_id: string, amount: int}, identity: request_id}
services:
  wallet:
    tables:
      balances: {key: user_id, columns: {amount: int}, initial: present}
      inbox: {key: request_id, bookkeeping: true}
      resets: {key: request_id, bookkeeping: true, initial: absent}
    operations:
      earn:
        request: {fields: {request_id: string, user_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: balances, key: input.user_id, set: {amount: row.amount + 1}}}
        requires: {recoverability: false}
      pay_out:
        request: {fields: {request_id: string, user_id: string}, identity: request_id}
        steps:
          - transaction:
              - {read: balances, key: input.user_id, for_update: true, as: balance}
              - {publish: payouts, outbox: events, values: {request_id: input.request_id, amount: balance.amount}}
          - {update: balances, key: input.user_id, set: {amount: 0}}
        requires: {idempotency: false}
runtime:
  operations:
    wallet.earn: {routing: round_robin}
    wallet.pay_out: {routing: round_robin}
