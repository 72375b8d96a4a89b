# Orders get generated identifiers, which later requests name. No input can name a fresh() value.
# expect shop.pay/idempotency: not_proven
externals:
  psp: {idempotency: none}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: absent}
    operations:
      create:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - let: {order_id: fresh()}
          - {insert: orders, key: order_id, values: {status: new}}
          - {return: ok, values: {order_id: order_id}}
        requires: {idempotency: false}
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - if: order.status == new
            then:
              - {call: psp}
              - {update: orders, key: input.order_id, set: {status: paid}}
