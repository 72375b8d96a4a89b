# The slot is taken for the order first, so a retry finds it and charges.
# expect shop.book/recoverability: proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      slots: {key: slot_id, columns: {is_free: bool, order_id: string}, initial: {is_free: true}}
    operations:
      book:
        request: {fields: {order_id: string, slot_id: string}, identity: order_id}
        steps:
          - update: slots
            key: input.slot_id
            where: row.is_free or row.order_id == input.order_id
            set: {is_free: false, order_id: input.order_id}
            as: is_taken
          - {if: not is_taken, then: {return: sold_out}}
          - {call: psp, key: input.order_id}
runtime:
  operations:
    shop.book: {routing: round_robin}
