# The insert stores the key.
# expect shop.charge/idempotency: proven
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
          values: {status: new, token: input.order_id}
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
