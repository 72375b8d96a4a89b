# A query returns the next free voucher, and a second callee marks it, so two orders get one voucher.
# expect fleet.assign/race_freedom: not_proven
services:
  pool:
    tables:
      next_free: {key: [shop_id], columns: {voucher: string}, initial: present}
      inbox: {key: [order_id], bookkeeping: true, initial: absent}
    operations:
      peek:
        request: {fields: {shop_id: string}, identity: [shop_id]}
        steps:
        - {read: next_free, key: input.shop_id, as: slot}
        - {return: ok, values: {voucher: slot.voucher}}
      consume:
        request: {fields: {order_id: string, shop_id: string}, identity: [order_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: next_free, key: input.shop_id, set: {voucher: fresh()}}
  fleet:
    tables:
      gifts: {key: [order_id], columns: {voucher: string}, initial: absent}
    operations:
      assign:
        request: {fields: {order_id: string, shop_id: string}, identity: [order_id]}
        steps:
        - {call: pool.peek, as: peeked, values: {shop_id: input.shop_id}}
        - {insert: gifts, key: input.order_id, values: {voucher: peeked.voucher}, on_conflict: ignore}
        - {call: pool.consume, values: {order_id: input.order_id, shop_id: input.shop_id}}
runtime:
  operations:
    pool.peek: {routing: round_robin}
    pool.consume: {routing: round_robin}
    fleet.assign: {routing: round_robin}
