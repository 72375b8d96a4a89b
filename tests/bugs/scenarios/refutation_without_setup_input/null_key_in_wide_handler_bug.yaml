# An insert leaves the key of a charge null, whose handler has 16 conditions.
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
          fields: {order_id: string, weight: int}
          identity: order_id
        steps:
          insert: orders
          key: input.order_id
          values: {status: new}
          on_conflict: ignore
      approve:
        request:
          fields: {order_id: string, weight: int}
          identity: order_id
        steps:
          update: orders
          key: input.order_id
          set: {status: ready}
      charge:
        request:
          fields: {order_id: string, weight: int}
          identity: order_id
        steps:
        - if: input.weight == 0
          then: {return: refused}
        - if: input.weight == 1
          then: {return: refused}
        - if: input.weight == 2
          then: {return: refused}
        - if: input.weight == 3
          then: {return: refused}
        - if: input.weight == 4
          then: {return: refused}
        - if: input.weight == 5
          then: {return: refused}
        - if: input.weight == 6
          then: {return: refused}
        - if: input.weight == 7
          then: {return: refused}
        - if: input.weight == 8
          then: {return: refused}
        - if: input.weight == 9
          then: {return: refused}
        - if: input.weight == 10
          then: {return: refused}
        - if: input.weight == 11
          then: {return: refused}
        - if: input.weight == 12
          then: {return: refused}
        - if: input.weight == 13
          then: {return: refused}
        - if: input.weight == 14
          then: {return: refused}
        - {read: orders, key: input.order_id, as: order}
        - if: order.status == ready
          then: {call: psp, key: order.token}
