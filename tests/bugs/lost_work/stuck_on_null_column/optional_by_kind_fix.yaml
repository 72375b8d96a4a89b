# A column is null only for another kind.
# expect shop.apply/recoverability: proven
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          kind: [plain, coupon]
          discount: {optional: int}
          total: int
        initial: absent
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      plain:
        request:
          fields: {order_id: string, total: int}
          identity: order_id
        steps:
        - insert: orders
          key: input.order_id
          values: {kind: plain, total: input.total}
          on_conflict: ignore
      coupon:
        request:
          fields: {order_id: string, total: int, discount: int}
          identity: order_id
        steps:
        - insert: orders
          key: input.order_id
          values: {kind: coupon, total: input.total, discount: input.discount}
          on_conflict: ignore
      apply:
        request:
          fields: {request_id: string, order_id: string}
          identity: request_id
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: orders
              key: input.order_id
              where: row.kind == coupon
              set: {total: row.total - row.discount}
runtime:
  operations:
    shop.plain: {routing: round_robin}
    shop.coupon: {routing: round_robin}
    shop.apply: {routing: round_robin}
