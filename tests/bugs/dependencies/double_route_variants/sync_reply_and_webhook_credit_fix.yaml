# The correct twin of sync_reply_and_webhook_credit_bug.yaml.
# expect wallet.top_up/idempotency: proven
externals:
  psp: {idempotency: by_key}
topics:
  webhooks: {fields: {event_id: string, top_up_id: string, user_id: string, amount: int}, identity: [event_id]}
services:
  wallet:
    tables:
      wallets: {key: [user_id], columns: {balance: int}, initial: present}
      top_ups: {key: [top_up_id], columns: {status: [pending, done]}, initial: absent}
      inbox: {key: [event_id], bookkeeping: true, initial: absent}
    operations:
      top_up:
        request: {fields: {top_up_id: string, user_id: string, amount: int}, identity: [top_up_id]}
        steps:
        - {insert: top_ups, key: input.top_up_id, values: {status: pending}, on_conflict: ignore}
        - {call: psp, key: input.top_up_id, values: {amount: input.amount}}
        - transaction:
          - {update: top_ups, key: input.top_up_id, where: row.status == pending, set: {status: done}, as: moved}
          - {if: moved, then: [{update: wallets, key: input.user_id, set: {balance: row.balance + input.amount}}]}
      on_webhook:
        subscribe: webhooks
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: top_ups, key: input.top_up_id, set: {status: done}, where: row.status == pending, as: moved}
          - {if: moved, then: [{update: wallets, key: input.user_id, set: {balance: row.balance + input.amount}}]}
runtime:
  operations:
    wallet.top_up: {routing: round_robin}
    wallet.on_webhook: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
