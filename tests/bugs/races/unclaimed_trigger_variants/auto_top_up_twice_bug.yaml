# Each spend below the threshold requests a top-up, and the balance rises only with the reply.
# expect wallet.spend/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
topics:
  low: {fields: {spend_id: string, user_id: string}, identity: [spend_id]}
  topped: {fields: {spend_id: string, user_id: string}, identity: [spend_id]}
services:
  wallet:
    tables:
      wallets: {key: [user_id], columns: {balance: int, is_pending: bool}, initial: present}
      inbox: {key: [spend_id], bookkeeping: true, initial: absent}
      top_ups: {key: [spend_id], bookkeeping: true, initial: absent}
    operations:
      spend:
        request: {fields: {spend_id: string, user_id: string}, identity: [spend_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.spend_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: wallets, key: input.user_id, set: {balance: row.balance - 1}}
          - {read: wallets, key: input.user_id, as: wallet}
          - {if: wallet.balance < 10, then: [{publish: low, outbox: events, values: {spend_id: input.spend_id, user_id: input.user_id}}]}
      top_up:
        subscribe: low
        steps:
        - {call: psp, key: input.spend_id, values: {amount: 100}}
        - {publish: topped, values: {spend_id: input.spend_id, user_id: input.user_id}}
      on_topped:
        subscribe: topped
        steps:
        - transaction:
          - {insert: top_ups, key: input.spend_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: wallets, key: input.user_id, set: {balance: row.balance + 100}}
runtime:
  operations:
    wallet.spend: {routing: round_robin}
    wallet.top_up: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    wallet.on_topped: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
