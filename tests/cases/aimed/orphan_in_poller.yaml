# A poller charges before the commit. After a crash, another job takes the slot.
# expect shop.book/recoverability: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      slots: {key: slot_id, columns: {is_free: bool}}
      jobs: {key: order_id, columns: {slot_id: string, is_done: bool}}
    operations:
      book:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - transaction:
              - {update: jobs, key: input.order_id, where: not row.is_done, set: {is_done: true}, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: slots, key: input.slot_id, where: row.is_free, set: {is_free: false}, as: is_taken}
              - {if: is_taken, then: {call: psp, key: input.order_id}}
runtime:
  operations:
    shop.book: {routing: round_robin}
