# After a decline, the status commits before the notice, which a crash loses.
# expect shop.pay/recoverability: not_proven
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  mailer: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, failed]}, initial: {status: new}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: payment}
          - if: payment.outcome == declined
            then:
              - {update: orders, key: input.order_id, where: row.status == new, set: {status: failed}, as: is_new, bookkeeping: true}
              - {if: is_new, then: {call: mailer, key: input.order_id, bookkeeping: false}}
              - {return: declined}
          - {update: orders, key: input.order_id, set: {status: paid}}
