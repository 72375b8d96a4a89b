# A row lock covers the test, the call and the write.
# expect shop.ship/race_freedom: proven
externals: {carrier: {idempotency: by_key}, psp: {idempotency: by_key}}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [paid, shipped, cancelled]}, initial: {status: [paid]}, bookkeeping: true}
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          transaction:
            - {read: orders, key: input.order_id, for_update: true, as: order}
            - {if: order.status != paid, then: {return: ok}}
            - {call: carrier, key: input.order_id}
            - {update: orders, key: input.order_id, where: row.status == paid, set: {status: shipped}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {update: orders, key: input.order_id, where: row.status != shipped, set: {status: cancelled}, as: is_cancelled}
          - {if: is_cancelled, then: {call: psp, key: input.order_id}}
runtime: {services: {shop: {connection_loss: excluded}}}
