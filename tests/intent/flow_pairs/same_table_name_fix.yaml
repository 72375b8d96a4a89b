# Two services claim in tables of one name; the fix has one service.
# expect mailer/once_per: proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  mailer: {idempotency: none, once_per: order_id}
x-steps: &steps
  - {insert: claims, key: input.order_id, on_conflict: ignore, as: won}
  - {if: won, then: [{call: mailer}]}
services:
  billing:
    tables: {claims: {key: order_id, initial: absent}}
    operations:
      mail: {subscribe: placed, steps: *steps}
      mail_again: {subscribe: placed, steps: *steps}
runtime:
  operations:
    billing.mail: {delivery: at_least_once}
    billing.mail_again: {delivery: at_least_once}
