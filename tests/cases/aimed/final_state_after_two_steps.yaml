# A crash between two commits leaves a refund in progress. It needs an order that was created and
# paid.
# expect shop.refund/invariants: not_proven
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, refunding, refunded]}, initial: absent, final_state: row.status != refunding}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
      refund:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {update: orders, key: input.order_id, where: row.status == paid, set: {status: refunding}, as: is_claimed}
          - {if: is_claimed, then: {update: orders, key: input.order_id, set: {status: refunded}}}
