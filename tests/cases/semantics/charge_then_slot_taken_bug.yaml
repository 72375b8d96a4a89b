# An attempt charges and crashes before its commit. Another order takes the slot, and the retry answers sold_out without a refund.
# expect shop.book/recoverability: disproven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      slots: {key: slot_id, columns: {is_free: bool}}
    operations:
      book:
        request: {fields: {order_id: string, slot_id: string}, identity: order_id}
        steps:
          - transaction:
              - {update: slots, key: input.slot_id, where: row.is_free, set: {is_free: false}, as: is_taken}
              - {if: not is_taken, then: {return: sold_out}}
              - {call: psp, key: input.order_id}
runtime:
  operations:
    shop.book: {routing: round_robin}
