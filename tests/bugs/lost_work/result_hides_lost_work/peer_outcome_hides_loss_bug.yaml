# A peer marks the order as paid if its charge succeeds, and the inbox row precedes the shipment.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: {status: new}}
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      pay:
        poll: {table: orders, where: row.status == new}
        steps:
          - {call: psp, key: input.order_id, as: payment}
          - {if: payment.outcome == ok, then: {update: orders, key: input.order_id, set: {status: paid}}}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status != paid, then: {return: unpaid}}
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: carrier, key: input.order_id}}
