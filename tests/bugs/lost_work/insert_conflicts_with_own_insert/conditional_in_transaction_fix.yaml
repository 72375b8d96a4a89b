# The conditional insert comes first, and the second one stores the default.
# expect shop.place/recoverability: proven
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: absent}
    operations:
      place:
        request: {fields: {order_id: string, is_prepaid: bool}, identity: order_id}
        steps:
          - transaction:
              - if: input.is_prepaid
                then: {insert: orders, key: input.order_id, values: {status: paid}, on_conflict: ignore}
              - {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
