# The second insert was meant as an upsert, so a prepaid order stays `new`.
# expect shop.place/recoverability: not_proven
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: absent}
    operations:
      place:
        request: {fields: {order_id: string, is_prepaid: bool}, identity: order_id}
        steps:
          - transaction:
              - {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
              - if: input.is_prepaid
                then: {insert: orders, key: input.order_id, values: {status: paid}, on_conflict: ignore}
