# The capture credits by a call and also publishes an event whose subscriber, one hop later, credits under another key.
# expect pay.capture/idempotency: not_proven
topics:
  captured: {fields: {payment_id: string, account_id: string, amount: int}, identity: [payment_id]}
  postings: {fields: {posting_id: string, account_id: string, amount: int}, identity: [posting_id]}
services:
  pay:
    operations:
      capture:
        request: {fields: {payment_id: string, account_id: string, amount: int}, identity: [payment_id]}
        steps:
        - {call: ledger.credit, values: {posting_id: input.payment_id, account_id: input.account_id, amount: input.amount}}
        - {publish: captured, values: {payment_id: input.payment_id, account_id: input.account_id, amount: input.amount}}
  bridge:
    tables:
      seen: {key: [payment_id], columns: {posting_id: string}, initial: absent}
    operations:
      forward:
        subscribe: captured
        steps:
        - transaction:
          - {insert: seen, key: input.payment_id, values: {posting_id: fresh()}, on_conflict: ignore, as: is_new}
          - {read: seen, key: input.payment_id, as: record}
          - if: is_new
            then:
            - {publish: postings, outbox: events, values: {posting_id: record.posting_id, account_id: input.account_id, amount: input.amount}}
  ledger:
    tables:
      accounts: {key: [account_id], columns: {balance: int}, initial: present}
      inbox: {key: [posting_id], bookkeeping: true, initial: absent}
    operations:
      credit:
        request: {fields: {posting_id: string, account_id: string, amount: int}, identity: [posting_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.posting_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: accounts, key: input.account_id, set: {balance: row.balance + input.amount}}
  poster:
    operations:
      post:
        subscribe: postings
        steps:
        - {call: ledger.credit, values: {posting_id: input.posting_id, account_id: input.account_id, amount: input.amount}}
runtime:
  operations:
    pay.capture: {routing: round_robin}
    bridge.forward: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    ledger.credit: {routing: round_robin}
    poster.post: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
