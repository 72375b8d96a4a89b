# After a timeout, the handler asks for the status, and repeats its call under the same identity.
# expect front.pay/idempotency: proven
topics:
  due: {fields: {invoice_id: string, user_id: string}, identity: [invoice_id]}
services:
  ledger:
    tables:
      accounts: {key: [user_id], columns: {balance: int}, initial: present}
      postings: {key: [posting_id, try], columns: {try: int}, initial: absent}
    operations:
      post:
        request: {fields: {posting_id: string, try: int, user_id: string}, identity: [posting_id, try]}
        steps:
        - transaction:
          - {insert: postings, key: [input.posting_id, input.try], on_conflict: ignore, as: is_new}
          - {if: is_new, then: [{update: accounts, key: input.user_id, set: {balance: row.balance - 1}}]}
      status:
        request: {fields: {posting_id: string, try: int}, identity: [posting_id, try]}
        steps:
        - {read: postings, key: [input.posting_id, input.try], as: posting}
        - {if: not exists(posting), then: [{return: missing}]}
  front:
    operations:
      pay:
        subscribe: due
        steps:
        - call: ledger.post
          values: {posting_id: input.invoice_id, try: 1, user_id: input.user_id}
          reconciles: true
          on_timeout:
          - {call: ledger.status, values: {posting_id: input.invoice_id, try: 1}, as: answer}
          - {if: answer.outcome == missing, then: [{call: ledger.post, values: {posting_id: input.invoice_id, try: 1, user_id: input.user_id}}]}
runtime:
  operations:
    ledger.post: {routing: round_robin}
    ledger.status: {routing: round_robin}
    front.pay: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
