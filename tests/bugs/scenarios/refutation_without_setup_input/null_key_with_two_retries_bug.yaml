# An insert leaves the key of a charge null, and the model raises its bound on retries.
# expect shop.charge/idempotency: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          token: string
          status: [new, ready]
    operations:
      create:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
          insert: orders
          key: input.order_id
          values: {status: new}
          on_conflict: ignore
      approve:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
          update: orders
          key: input.order_id
          set: {status: ready}
      charge:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - {read: orders, key: input.order_id, as: order}
        - if: order.status == ready
          then: {call: psp, key: order.token}
bounds: {retries: 2}
