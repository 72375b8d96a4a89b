# A callee charges before the commit. After a crash, another order takes the slot.
# expect shop.book/recoverability: not_proven
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge: {request: {fields: {order_id: string}, identity: order_id}, steps: {call: psp, key: input.order_id}}
  shop:
    tables:
      slots: {key: slot_id, columns: {owner: {optional: string}}}
    operations:
      book:
        request: {fields: {order_id: string, slot_id: string}, identity: order_id}
        steps:
          - transaction:
              - {update: slots, key: input.slot_id, where: row.owner == null, set: {owner: input.order_id}, as: is_taken}
              - {if: not is_taken, then: {return: sold_out}}
              - {call: billing.charge, values: {order_id: input.order_id}}
runtime:
  operations:
    shop.book: {routing: round_robin}
