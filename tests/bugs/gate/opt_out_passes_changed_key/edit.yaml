# The key changes, and the opt-out leaves the rollout no requirement that shows the duplicate.
# expect exit: 3
externals:
  psp: {idempotency: by_key, once_per: step}
  mailer: {idempotency: none, once_per: step}
services:
  billing:
    tables:
      inbox: {key: id, initial: absent, bookkeeping: true}
      sums: {key: id, columns: {n: int}, initial: present}
    operations:
      charge:
        request: {fields: {order_id: string, customer: string, amount: int}, identity: order_id}
        requires: {idempotency: false}
        steps:
          - {call: psp, key: [charge, input.order_id], values: {amount: input.amount}}
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: sums, key: input.customer, set: {n: row.n + 1}}}
          - {call: mailer}
