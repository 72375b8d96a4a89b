# expect exit: 0
topics:
  orders: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, transient_outcomes: [unavailable]}
  second_backup_psp: {idempotency: by_key}
runtime:
  operations:
    billing.pay: {delivery: at_most_once}
services:
  billing:
    operations:
      pay:
        subscribe: orders
        steps:
          - {call: psp, key: input.id, retry: true, as: payment}
          - {if: payment.outcome == unavailable, then: [{call: second_backup_psp, key: input.id}]}
        requires: {idempotency: true}
