# An at-most-once subscriber without a claim, behind an outbox whose relay can publish twice.
# expect mailer/once_per: disproven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  mailer: {idempotency: none, once_per: order_id}
services:
  billing:
    tables: {payments: {key: order_id, initial: absent}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: payments, key: input.order_id, on_conflict: ignore, as: won}
              - {if: won, then: [{publish: paid, outbox: events, values: {order_id: input.order_id}}]}
  mail:
    tables: {claims: {key: order_id, initial: absent}}
    operations:
      send: {subscribe: paid, steps: [{insert: claims, key: input.order_id, on_conflict: ignore, as: won}, {if: true, then: [{call: mailer}]}]}
runtime:
  operations:
    mail.send: {delivery: at_most_once}
