# The first delivery finds the order prepaid. A peer then refunds it, and a redelivery charges.
# expect shop.charge/idempotency: not_proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [open, paid]}, initial: present}
    operations:
      charge:
        subscribe: placed
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status == paid, then: {return: ok}}
          - {call: psp, key: input.order_id}
          - {update: orders, key: input.order_id, set: {status: paid}}
      refund:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == paid, set: {status: open}}
runtime:
  operations:
    shop.charge: {delivery: at_least_once, early_inputs: excluded}
