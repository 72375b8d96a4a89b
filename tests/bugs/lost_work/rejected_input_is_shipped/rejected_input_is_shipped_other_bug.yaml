# A declined order is stored and rejected. The poller does not test the payment, and ships it.
# expect shop.place/recoverability: not_proven
# expected failure: A poller does the work of a rejected request, and recoverability is proven
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {is_paid: bool, is_sent: bool}, initial: absent}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: payment}
          - if: payment.outcome == declined
            then:
              - {insert: orders, key: input.order_id, values: {is_paid: false, is_sent: false}, on_conflict: ignore}
              - {return: declined, rejected: true}
          - {insert: orders, key: input.order_id, values: {is_paid: true, is_sent: false}, on_conflict: ignore}
      ship:
        poll: {table: orders, where: not row.is_sent}
        steps:
          - {call: carrier, key: input.order_id}
          - {update: orders, key: input.order_id, set: {is_sent: true}}
