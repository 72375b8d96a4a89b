# The correct twin of free_item_picked_by_query_bug.yaml.
# expect fleet.assign/race_freedom: proven
services:
  pool:
    tables:
      next_free: {key: [shop_id], columns: {voucher: string}, initial: present}
      inbox: {key: [order_id], bookkeeping: true, initial: absent}
      taken: {key: [order_id], columns: {voucher: string}, initial: absent}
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
      take:
        request: {fields: {order_id: string, shop_id: string}, identity: [order_id]}
        steps:
        - transaction:
          - {read: next_free, key: input.shop_id, as: slot, for_update: true}
          - {insert: taken, key: input.order_id, values: {voucher: slot.voucher}, on_conflict: ignore, as: is_new}
          - {if: is_new, then: [{update: next_free, key: input.shop_id, set: {voucher: fresh()}}]}
          - {read: taken, key: input.order_id, as: record}
          - {if: record.voucher == null, then: [{fail: missing}]}
          - {return: ok, values: {voucher: record.voucher}}
  fleet:
    tables:
      gifts: {key: [order_id], columns: {voucher: string}, initial: absent}
    operations:
      assign:
        request: {fields: {order_id: string, shop_id: string}, identity: [order_id]}
        steps:
        - {call: pool.take, as: peeked, values: {order_id: input.order_id, shop_id: input.shop_id}}
        - {insert: gifts, key: input.order_id, values: {voucher: peeked.voucher}, on_conflict: ignore}
runtime:
  operations:
    pool.peek: {routing: round_robin}
    pool.consume: {routing: round_robin}
    pool.take: {routing: round_robin}
    fleet.assign: {routing: round_robin}
